//! Queries of one *shape*: those whose texts differ only in their literals.
//!
//! The lexer cuts the literals out of a text, which leaves its [`Skeleton`], with a *hole* for each. That is compiled once, to a
//! [`Template`], with a placeholder in each hole. A query is then an [`Instance`] of it. This is forced parameterization, as in
//! SQL Server. The plan of one instance has its constants in their places, and a [`SharedPlan`] evaluates many at once.

mod keys;
mod shared;

use std::sync::{Arc, RwLock};

use cutwater_plan::{Atom, Column, Constant, Expression, Literal, Plan, Relation, Rule, Term, Test, Variable};
use cutwater_rows::Type;
use foldhash::HashMap;

pub use self::shared::{Parameters, SharedPlan};
use crate::{
    check::{Program, Role},
    compile::{checked_with_holes, compile_query},
    diagnostic::{Diagnostics, File},
    limits::MAX_QUERY_BYTES,
    lower::lower,
    syntax::literals::{literals, value_of},
};

/// At this size, a cache of templates starts again.
const MAX_CACHED_BYTES: usize = 8 << 20;

/// A text without its literals.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Skeleton {
    text: Box<str>,
    /// Where each belongs in that.
    holes: Box<[(u32, Type)]>,
}

/// A query's text, in parts that others may share.
#[derive(Clone, Debug)]
pub struct Text {
    /// Its shape.
    pub skeleton: Arc<Skeleton>,
    /// What it has in the holes.
    pub literals: Literals,
}

/// A literal for each hole, as it was written, and on a line of its own.
#[derive(Clone, Debug, Default)]
pub struct Literals(Arc<str>);

/// A skeleton, compiled.
#[derive(Debug)]
pub struct Template {
    /// What it is of.
    pub skeleton: Arc<Skeleton>,
    /// With placeholders among its constants.
    pub plan: Plan,
    /// The size of that.
    pub plan_bytes: usize,
    /// The views that the text names, even in rules that its answer does not need.
    pub views: Vec<Relation>,
}

/// A query that has been compiled.
#[derive(Clone, Debug)]
pub struct Instance {
    /// That of its shape.
    pub template: Arc<Template>,
    /// What it has in the holes.
    pub literals: Literals,
}

/// The templates that were used lately, all over the same views. What it holds changes no plan.
#[derive(Debug, Default)]
pub struct Templates(RwLock<Cache>);

#[derive(Debug, Default)]
struct Cache {
    templates: HashMap<Arc<Skeleton>, Arc<Template>>,
    bytes: usize,
}

/// The columns of each view, by its name.
type Views<'f, 'v> = &'f dyn Fn(&str) -> Option<&'v [Column]>;

impl Skeleton {
    fn fill<S: AsRef<str>>(&self, literals: impl Iterator<Item = S>) -> String {
        let (mut text, mut from) = (String::with_capacity(2 * self.text.len()), 0);
        for (&(at, _), literal) in self.holes.iter().zip(literals) {
            text.extend([&self.text[from..at as usize], literal.as_ref()]);
            from = at as usize;
        }
        text + &self.text[from..]
    }

    /// A text with some literal of the right type in each hole, and where each begins in it.
    fn with_blanks(&self) -> (String, Vec<u32>) {
        let (blank, mut added) = (|kind| if kind == Type::Symbol { "\"\"" } else { "0" }, 0);
        let starts = self.holes.iter().map(|&(at, kind)| {
            let start = at + added;
            added += blank(kind).len() as u32;
            start
        });
        (self.fill(self.holes.iter().map(|&(_, kind)| blank(kind))), starts.collect())
    }
}

impl Text {
    /// One without holes.
    pub fn whole(text: &str) -> Text {
        Text { skeleton: Arc::new(Skeleton { text: text.into(), holes: [].into() }), literals: Literals::default() }
    }

    fn split(whole: &str) -> (Skeleton, Literals) {
        let (mut text, mut lines, mut from) = (String::with_capacity(whole.len()), String::new(), 0);
        let holes = literals(whole).into_iter().map(|(literal, kind)| {
            text += &whole[std::mem::replace(&mut from, literal.end)..literal.start];
            lines.extend([&whole[literal], "\n"]);
            (text.len() as u32, kind)
        });
        (Skeleton { holes: holes.collect(), text: (text + &whole[from..]).into() }, Literals(lines.into()))
    }

    /// As it was written.
    pub fn join(&self) -> String {
        self.skeleton.fill(self.literals.iter())
    }
}

impl Literals {
    /// By hole.
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator('\n')
    }

    /// Their values.
    pub fn constants(&self) -> Vec<Constant> {
        self.iter().map(value_of).collect()
    }
}

impl Templates {
    /// As [`compile_query`], which it spares a text of a known shape.
    pub fn compile(&self, text: &str, views: Views) -> Result<Instance, Diagnostics> {
        let (skeleton, literals) = Text::split(text);
        if let Some(template) = self.template(skeleton, views).filter(|_| text.len() <= MAX_QUERY_BYTES) {
            // Only its own constants can show that a count is a rank.
            let is_modest = template.plan.errors.is_none() && template.plan.parameters().is_none();
            let own = template.may_hide_rank().then(|| Instance::alone(text, is_modest, views).ok()).flatten();
            return Ok(own.filter(|own| own.template.has_rank()).unwrap_or(Instance { template, literals }));
        }
        Instance::alone(text, false, views)
    }

    fn template(&self, skeleton: Skeleton, views: Views) -> Option<Arc<Template>> {
        if let Some(known) = self.0.read().expect("a panic ends the process").templates.get(&skeleton) {
            return Some(known.clone());
        }
        let template =
            Arc::new(Template::new(Arc::new(skeleton), false, views).ok().filter(Template::fits_any_constants)?);
        let mut cache = self.0.write().expect("a panic ends the process");
        let evicted = (cache.bytes > MAX_CACHED_BYTES).then(|| std::mem::take(&mut *cache));
        cache.bytes += template.plan_bytes + template.skeleton.text.len();
        let template = cache.templates.entry(template.skeleton.clone()).or_insert(template).clone();
        drop((cache, evicted));
        Some(template)
    }
}

impl Template {
    fn new(skeleton: Arc<Skeleton>, has_modest_ranks: bool, views: Views) -> Result<Template, Diagnostics> {
        let (text, holes) = skeleton.with_blanks();
        let (files, columns) = (&[File::new("query", text)], |name: &str| views(name).map(<[_]>::to_vec));
        let program = Program { has_modest_ranks, ..checked_with_holes(Role::Query(&columns), files, &holes)? };
        let views = program.relations.iter().filter(|relation| relation.input).cloned().collect();
        let plan = lower(program, Role::Query(&columns), files).map_err(|report| report.diagnostics(files))?;
        Ok(Template { skeleton, plan_bytes: plan.bytes(), plan, views })
    }

    /// Whether the compiler has had no reason to look at a placeholder. An equation can bring a number into a computation.
    fn fits_any_constants(&self) -> bool {
        fn has(expression: &Expression, is_wanted: &impl Fn(&Constant) -> bool) -> bool {
            match expression {
                Expression::Variable(_) => false,
                Expression::Constant(constant) => is_wanted(constant),
                Expression::Apply(_, arguments) => arguments.iter().any(|argument| has(argument, is_wanted)),
            }
        }
        let is_number = |constant: &Constant| matches!(constant, Constant::Placeholder { kind: Type::Number, .. });
        let computes = |literal: &Literal| {
            let is_computed =
                |it: &&Expression| matches!((literal, it), (Literal::Range(_), _) | (_, Expression::Apply(..)));
            literal.expressions().filter(is_computed).any(|expression| has(expression, &is_number))
        };
        !self.plan.negates_range && !self.rules().flat_map(|rule| &rule.body).any(computes) && !self.has_rank()
    }

    fn has_rank(&self) -> bool {
        self.rules().any(Rule::is_ranked)
    }

    /// Whether an aggregate compares its demand with the rows of a group that a placeholder names.
    fn may_hide_rank(&self) -> bool {
        self.rules().any(|rule| {
            let atoms = || rule.body.iter().filter_map(Literal::atom);
            matches!(rule.body[..], [_, _, Literal::Test(Test::Less | Test::LessOrEqual, ..)])
                && atoms().any(|atom| self.plan.relations[atom.relation.0].is_demand())
                && atoms().any(Atom::has_constant)
        })
    }

    fn rules(&self) -> impl Iterator<Item = &Rule> {
        self.plan.strata.iter().flat_map(|stratum| &stratum.rules)
    }
}

impl Instance {
    /// One whose shape is its whole text.
    fn alone(text: &str, has_modest_ranks: bool, views: Views) -> Result<Instance, Diagnostics> {
        let Text { skeleton, literals } = Text::whole(text);
        Ok(Instance { template: Arc::new(Template::new(skeleton, has_modest_ranks, views)?), literals })
    }

    /// The plan of this query alone.
    pub fn plan(&self) -> Plan {
        let Template { plan, views, .. } = &*self.template;
        // The message of an error quotes its rule.
        let columns = |name: &str| Some(&views.iter().find(|view| view.name == name)?.columns[..]);
        plan.errors.and_then(|_| compile_query(&self.text().join(), &columns).ok()).unwrap_or_else(|| {
            let (mut plan, constants) = (plan.clone(), self.literals.constants());
            for rule in plan.strata.iter_mut().flat_map(|stratum| &mut stratum.rules) {
                fill(rule, &|hole| constants.get(hole));
            }
            plan
        })
    }

    /// What it was compiled from.
    pub fn text(&self) -> Text {
        Text { skeleton: self.template.skeleton.clone(), literals: self.literals.clone() }
    }
}

/// Puts constants in place of some placeholders of a rule.
fn fill<'c>(rule: &mut Rule, constant_of: &impl Fn(usize) -> Option<&'c Constant>) {
    replace_constants(rule, &mut |constant| {
        if let Some(given) = constant.hole().and_then(constant_of) {
            constant.clone_from(given);
        }
        None
    });
}

/// Visits every constant of a rule, and puts a variable in its place if it is given one.
fn replace_constants(rule: &mut Rule, replacement: &mut impl FnMut(&mut Constant) -> Option<Variable>) {
    fn within(expression: &mut Expression, replacement: &mut impl FnMut(&mut Constant) -> Option<Variable>) {
        match expression {
            Expression::Variable(_) => {}
            Expression::Constant(it) => {
                replacement(it).into_iter().for_each(|it| *expression = Expression::Variable(it))
            }
            Expression::Apply(_, arguments) => arguments.iter_mut().for_each(|it| within(it, replacement)),
        }
    }
    rule.body.iter_mut().flat_map(Literal::expressions_mut).for_each(|expression| within(expression, replacement));
    let atoms = rule.body.iter_mut().filter_map(Literal::atom_mut).chain([&mut rule.head]);
    for term in atoms.flat_map(|atom| &mut atom.terms) {
        if let Term::Constant(constant) = term
            && let Some(variable) = replacement(constant)
        {
            *term = Term::Variable(variable);
        }
    }
}
