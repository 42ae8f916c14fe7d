//! Expands a rule to disjunctive normal form, a draft clause for each alternative, and resolves its names.

mod coalesce;
mod generators;
mod negated_range;
mod time;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Constant, Functor, RelationId, Test, Variable, goals::ARGUMENTS};
use cutwater_rows::Type;

use self::negated_range::Negation;
use super::{Aggregate, Atom, Expression, Form, Literal, Purpose, Ranges, declarations::Declarations};
use crate::{
    ambiguity,
    limits::{Budget, Limits, SYMBOL_BYTES_PER_TERM},
    problem::{Problem, Report, Span, counted},
    syntax::{self, Condition, Formula, Name, Summary},
};

/// Settling an aggregate's scope takes about as long as checking this many terms.
const AGGREGATE_TERMS: usize = 8;
const STARTS_WITH: &str = "starts_with";

/// Conditions, each with whether it is negated.
type Conjunction<'s, 't> = Vec<(&'s Condition<'t>, bool)>;

/// The formula, or its negation, in disjunctive normal form. There is at least one alternative.
pub(super) fn alternatives<'s, 't>(
    formula: &'s Formula<'t>,
    negated: bool,
    limits: &Limits,
    budget: &mut Budget,
    rule: Span,
) -> Result<Vec<Conjunction<'s, 't>>, Problem> {
    budget.spend(0, 0, rule)?;
    let (parts, needs_all) = match formula {
        Formula::Condition(condition) => return Ok(vec![vec![(condition, negated)]]),
        Formula::Not(inner) => return alternatives(inner, !negated, limits, budget, rule),
        Formula::All(parts) => (parts, !negated),
        Formula::Any(parts) => (parts, negated),
    };
    if let [only] = &parts[..] {
        return alternatives(only, negated, limits, budget, rule);
    }
    let mut result = if needs_all { vec![Vec::new()] } else { Vec::new() };
    for part in parts {
        let next = alternatives(part, negated, limits, budget, rule)?;
        let count = if needs_all { result.len() * next.len() } else { result.len() + next.len() };
        if count > limits.alternatives {
            return Err(Problem::new(rule, format!("this rule has more than {} alternatives", limits.alternatives))
                .help("each `;` multiplies them; derive a disjunction in a relation of its own"));
        }
        if !needs_all {
            result.extend(next);
            continue;
        }
        let longest = |all: &[Conjunction]| all.iter().map(Vec::len).max().unwrap_or(0);
        let length = longest(&result) + longest(&next);
        if length > limits.literals {
            return Err(too_long(limits, rule));
        }
        budget.spend(0, count * length / 8, rule)?;
        result = result.iter().flat_map(|left| next.iter().map(|right| [&left[..], right].concat())).collect();
    }
    Ok(result)
}

fn too_long(limits: &Limits, rule: Span) -> Problem {
    Problem::new(rule, format!("this rule has more than {} literals", limits.literals))
        .help("derive a part of it in a relation of its own")
}

/// A clause whose scopes and types are yet to be settled. Until then, one name is one variable throughout.
pub(super) struct Draft<'t> {
    pub head: Atom,
    pub body: Vec<Literal>,
    /// Each variable where it is first written. The result of a range or an aggregate has the empty name.
    pub names: Vec<Name<'t>>,
    /// The variables that are a query's parameters.
    pub parameters: BTreeSet<Variable>,
}

/// If it gives no draft, an error has been reported.
pub(super) fn draft<'t>(
    head: &syntax::Atom<'t>,
    conditions: &Conjunction<'_, 't>,
    declarations: &mut Declarations<'t, '_>,
    budget: &mut Budget,
    report: &mut Report,
) -> Result<Option<Draft<'t>>, Problem> {
    let relation = declarations.own_relation(head.relation, report);
    let mut expander = Expander {
        declarations,
        budget,
        report,
        variables: BTreeMap::new(),
        names: Vec::new(),
        body: Vec::with_capacity(conditions.len()),
        negation: None,
        context: Context::default(),
        named_arguments: BTreeSet::new(),
        summed_places: BTreeSet::new(),
        parameters: BTreeSet::new(),
        literals: 0,
        terms: 0,
        failed: false,
    };
    let head = expander.atom(head, relation, false)?;
    expander.conjunction(conditions)?;
    let Expander { names, parameters, body, literals, terms, failed, .. } = expander;
    if literals > declarations.role.limits().literals {
        return Err(too_long(declarations.role.limits(), head.span));
    }
    budget.spend(literals, terms + literals, head.span)?;
    budget.hold(1 + 2 * literals + terms, head.span)?;
    Ok((!failed).then_some(Draft { head, body, names, parameters }))
}

struct Expander<'a, 't, 'v> {
    declarations: &'a mut Declarations<'t, 'v>,
    budget: &'a mut Budget,
    report: &'a mut Report,
    variables: BTreeMap<&'t str, Variable>,
    names: Vec<Name<'t>>,
    /// Of the innermost aggregate, or else of the clause.
    body: Vec<Literal>,
    /// While `body` is that of a negated range.
    negation: Option<Negation>,
    context: Context,
    /// The variables that stand for arguments of generators, and for faults.
    named_arguments: BTreeSet<Variable>,
    /// The places of the members that the target of a `sum` generates.
    summed_places: BTreeSet<Variable>,
    parameters: BTreeSet<Variable>,
    literals: usize,
    terms: usize,
    failed: bool,
}

/// Where the expression at hand stands, within its literal or target.
#[derive(Clone, Copy, Default)]
struct Context {
    is_in_coalesce: bool,
    /// Whether only its faults are wanted.
    is_probed: bool,
    is_summed: bool,
    /// Within a fallback: a number that is 0 if that is needed, and otherwise a fault that is not counted.
    unneeded: Option<Variable>,
}

impl<'t> Expander<'_, 't, '_> {
    fn within<T>(&mut self, context: Context, expand: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.context, context);
        let expanded = expand(self);
        self.context = outer;
        expanded
    }

    fn push(&mut self, literal: Literal) {
        self.literals += 1;
        self.body.push(literal);
    }

    fn fail(&mut self, problem: Problem) {
        self.failed = true;
        self.report.add(problem);
    }

    /// The test that an atom stands for, unless a relation has its name. See [`ambiguity`].
    fn test_of(&self, atom: &syntax::Atom<'t>) -> Result<Option<Test>, Problem> {
        match syntax::test_named(atom.relation.text) {
            Some(Test::CidrContains) if !self.declarations.has(atom.relation.text) => Ok(Some(Test::CidrContains)),
            Some(Test::CidrContains) if self.declarations.role.is_query() => Err(ambiguity::problem(atom.relation)),
            // Texts from before this test may have a relation of its name.
            None if atom.relation.text == STARTS_WITH && !self.declarations.has(STARTS_WITH) => {
                Ok(Some(Test::StartsWith))
            }
            _ => Ok(None),
        }
    }

    fn test(&mut self, test: Test, sides: &[syntax::Expression<'t>; 2], negated: bool) -> Result<Literal, Problem> {
        let may_have_time = matches!(test, Test::Less | Test::LessOrEqual) && !sides.iter().all(time::is_time);
        let side = if may_have_time { Self::compared } else { Self::expression };
        let sides = [side(self, &sides[0])?, side(self, &sides[1])?];
        Ok(if negated { opposite(test, sides) } else { Literal::Test(test, sides) })
    }

    fn conjunction(&mut self, conditions: &Conjunction<'_, 't>) -> Result<(), Problem> {
        for &(condition, negated) in conditions {
            let literal = match self.negated_range(condition, negated)? {
                Some(literal) => Some(literal),
                None => self.condition(condition, negated)?,
            };
            literal.into_iter().for_each(|literal| self.push(literal));
        }
        Ok(())
    }

    /// None if it always holds.
    fn condition(&mut self, condition: &Condition<'t>, negated: bool) -> Result<Option<Literal>, Problem> {
        Ok(Some(match condition {
            Condition::Atom(atom) if let Some(test) = self.test_of(atom)? => {
                let sides = atom.arguments[..].try_into();
                let sides = sides.map_err(|_| syntax::wrong_arguments(atom.relation, atom.span))?;
                self.test(test, sides, negated)?
            }
            Condition::Atom(atom) => {
                let relation = self.declarations.relation(atom.relation, self.report);
                let are_parameters = atom.relation.text == ARGUMENTS;
                let atom = self.atom(atom, relation, negated)?;
                atom.visit_variables(&mut |variable| self.parameters.extend(are_parameters.then_some(variable)));
                if negated { Literal::Absent(atom) } else { Literal::Present(atom) }
            }
            Condition::Test(test, sides) => self.test(*test, sides, negated)?,
            Condition::Truth(truth, _) if *truth != negated => return Ok(None),
            Condition::Truth(_, span) => {
                let zero = || Expression::new(Form::Constant(Constant::Number(0)), *span);
                Literal::Test(Test::NotEqual, [zero(), zero()])
            }
        }))
    }

    fn atom(&mut self, atom: &syntax::Atom<'t>, relation: Option<RelationId>, negated: bool) -> Result<Atom, Problem> {
        match relation.map(|id| &self.declarations.relations[id.0]) {
            None => self.failed = true,
            Some(relation) if relation.columns.len() != atom.arguments.len() => {
                let (name, columns) = (&relation.name, &relation.columns);
                let message =
                    format!("`{name}` has {}, not {}", counted(columns.len(), "column"), atom.arguments.len());
                let columns: Vec<_> =
                    columns.iter().map(|column| format!("{}: {}", column.name, column.kind)).collect();
                self.terms += columns.len();
                self.fail(Problem::new(atom.span, message).help(format!("it is `{name}({})`", columns.join(", "))));
            }
            Some(_) => {}
        }
        self.terms += atom.arguments.len();
        let mut arguments = Vec::with_capacity(atom.arguments.len());
        for argument in &atom.arguments {
            arguments.push(match argument.form {
                syntax::Form::Wildcard if negated => None,
                syntax::Form::Wildcard => {
                    Some(Expression::new(Form::Variable(self.fresh("_", argument.span)), argument.span))
                }
                _ => Some(self.expression(argument)?),
            });
        }
        Ok(Atom { relation: relation.unwrap_or(RelationId(0)), arguments, span: atom.span })
    }

    fn fresh(&mut self, text: &'t str, span: Span) -> Variable {
        self.names.push(Name { text, span });
        Variable(self.names.len() - 1)
    }

    fn expressions(&mut self, written: &[syntax::Expression<'t>]) -> Result<Vec<Expression>, Problem> {
        self.terms += written.len();
        written.iter().map(|expression| self.expression(expression)).collect()
    }

    fn expression(&mut self, written: &syntax::Expression<'t>) -> Result<Expression, Problem> {
        if let Some(name) = self.hoisted(written)? {
            return Ok(name);
        }
        let span = written.span;
        let form = match &written.form {
            syntax::Form::Variable(name) => {
                let variable = self.variables.get(name).copied().unwrap_or_else(|| self.fresh(name, span));
                self.variables.insert(name, variable);
                Form::Variable(variable)
            }
            syntax::Form::Wildcard => Form::Variable(self.fresh("_", span)),
            syntax::Form::Now => return Err(time::misplaced(span)),
            syntax::Form::Constant(constant) => {
                if let Constant::Symbol(text) = constant {
                    self.budget.hold(text.len() / SYMBOL_BYTES_PER_TERM, span)?;
                }
                Form::Constant(constant.clone())
            }
            syntax::Form::Apply(Functor::Coalesce, arguments) if self.declarations.ranges == Ranges::Whole => {
                self.coalesce(&arguments[0], &arguments[1])?
            }
            syntax::Form::Apply(functor, arguments) => Form::Apply(*functor, self.expressions(arguments)?),
            syntax::Form::Cast(inner, kind) => return self.cast(inner, *kind, span),
            syntax::Form::Range(bounds) => self.range(bounds, span)?,
            syntax::Form::Generate(members, arguments) => self.generator(*members, arguments, span)?,
            syntax::Form::Aggregate(aggregate) if self.context.is_in_coalesce => self.caught(aggregate, span)?,
            syntax::Form::Aggregate(aggregate) => {
                let aggregate = self.aggregate(aggregate, span)?;
                Form::Variable(self.push_aggregate(aggregate))
            }
        };
        Ok(Expression::new(form, span))
    }

    fn cast(&mut self, inner: &syntax::Expression<'t>, kind: Name<'t>, span: Span) -> Result<Expression, Problem> {
        self.terms += 1;
        let inner = self.expression(inner)?;
        let cast = self.declarations.kind(kind, self.report);
        self.failed |= cast.is_none();
        if cast.zip(inner.cast).is_some_and(|(outer, inner)| outer != inner) {
            self.fail(super::types::bad_cast(span));
        }
        Ok(Expression { cast, span, ..inner })
    }

    fn aggregate(&mut self, written: &syntax::Aggregate<'t>, span: Span) -> Result<Aggregate, Problem> {
        let alternatives = alternatives(&written.body, false, self.declarations.role.limits(), self.budget, span)?;
        if alternatives.len() > 1 {
            let help = "derive the disjunction in a relation of its own, which says what is counted once";
            self.fail(Problem::unsupported(span, "disjunctions within an aggregate", help));
        }
        self.terms += AGGREGATE_TERMS;
        let outside = std::mem::take(&mut self.body);
        let outer_places = std::mem::take(&mut self.summed_places);
        let in_target = Context { is_summed: written.summary == Summary::Sum, ..Context::default() };
        let target = self.within(in_target, |it| it.expression(&written.target))?;
        let of_target = self.body.len();
        self.within(Context::default(), |it| it.conjunction(&alternatives[0]))?;
        let body = std::mem::replace(&mut self.body, outside);
        let result = self.fresh("", span);
        let summary = written.summary;
        let own = if summary.selects() { &[] } else { &body[of_target..] };
        let mut existential = existential(own, &self.named_arguments);
        self.declarations.counts_range |= !existential.is_empty();
        existential.extend(std::mem::replace(&mut self.summed_places, outer_places));
        Ok(Aggregate {
            result,
            kind: Type::Number,
            summary,
            target,
            body,
            group: BTreeSet::new(),
            witnesses: Vec::new(),
            existential,
            purpose: Purpose::Plain,
            whole_fault: None,
            unneeded: None,
            span,
        })
    }

    /// Gives its result.
    fn push_aggregate(&mut self, aggregate: Aggregate) -> Variable {
        let result = aggregate.result;
        self.push(Literal::Aggregate(Box::new(aggregate)));
        result
    }
}

/// The numbers of the ranges among some literals, but for those that an equation fixes, as `x = range(1, 5)` does for each `x`.
/// The arguments of generators may be computed from those numbers, and so tell no ways apart either.
fn existential(literals: &[Literal], named_arguments: &BTreeSet<Variable>) -> BTreeSet<Variable> {
    let number = |literal: &Literal| if let Literal::Range(number, _) = literal { Some(*number) } else { None };
    let numbers = BTreeSet::from_iter(literals.iter().filter_map(number));
    let (mut fixed, mut named) = (BTreeSet::new(), BTreeSet::new());
    for literal in literals {
        let Literal::Test(Test::Equal, sides) = literal else { continue };
        if let Some(name) = sides[0].variable().filter(|it| named_arguments.contains(it)) {
            named.insert(name);
        } else if sides.iter().any(|side| side.all_variables(|it| !numbers.contains(&it))) {
            fixed.extend(sides.iter().filter_map(Expression::variable));
        }
    }
    &(&numbers - &fixed) | &named
}

/// The test that passes where this one fails. Where a side has no value, neither passes.
fn opposite(test: Test, [a, b]: [Expression; 2]) -> Literal {
    match test {
        Test::Equal => Literal::Test(Test::NotEqual, [a, b]),
        Test::NotEqual => Literal::Test(Test::Equal, [a, b]),
        Test::Less => Literal::Test(Test::LessOrEqual, [b, a]),
        Test::LessOrEqual => Literal::Test(Test::Less, [b, a]),
        Test::Contains => Literal::Test(Test::NotContains, [a, b]),
        Test::NotContains => Literal::Test(Test::Contains, [a, b]),
        Test::Matches => Literal::Test(Test::NotMatches, [a, b]),
        Test::NotMatches => Literal::Test(Test::Matches, [a, b]),
        Test::BadPattern => unreachable!("no text has it"),
        Test::CidrContains => Literal::Test(Test::NotCidrContains, [a, b]),
        Test::NotCidrContains => Literal::Test(Test::CidrContains, [a, b]),
        Test::StartsWith => Literal::Test(Test::NotStartsWith, [a, b]),
        Test::NotStartsWith => Literal::Test(Test::StartsWith, [a, b]),
    }
}
