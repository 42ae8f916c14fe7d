//! Slips of the pen that leave a rule valid: a variable that is used once, and a constant that is not what it is taken for.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{
    Constant, Functor, Test,
    cidr::Block,
    json,
    value::{Fault, Members},
};
use cutwater_rows::{Type, Value};

use crate::{
    problem::{Problem, Report, Span},
    syntax::{Atom, Condition, Expression, Form, Formula, Rule, Text, test_named},
};

/// Reports each variable that a rule has only once, unless its name begins with `_`.
pub(crate) fn single_variables(text: &Text<'_>, report: &mut Report) {
    for (name, spans) in text.rules.iter().flat_map(|rule| Uses::of(rule).variables) {
        if let ([span], false) = (&spans[..], name.starts_with('_')) {
            let problem = Problem::new(*span, format!("`{name}` is used only once")).label("this matches any value");
            report.add(problem.help(format!("check its spelling, or write `_` or `_{name}`")));
        }
    }
}

/// Reports each constant with which a `cidr_contains` can never hold.
pub(crate) fn bad_addresses(text: &Text<'_>, report: &mut Report) {
    for Expression { form, span, .. } in text.rules.iter().flat_map(|rule| Uses::of(rule).addresses) {
        if matches!(form, Form::Constant(Constant::Symbol(text)) if Block::parse(text.as_bytes()).is_none()) {
            let problem = Problem::new(*span, "this is no address or block, so the test would never hold");
            report.add(problem.help("write one like \"10.1.2.3\", \"10.0.0.0/8\" or \"2001:db8::/32\""));
        }
    }
}

/// Reports each constant of which a functor drops a part, or can make nothing.
pub(crate) fn doubtful_constants(text: &Text<'_>, report: &mut Report) {
    let symbol = |argument: &Expression| match &argument.form {
        Form::Constant(Constant::Symbol(text)) => Some((text.clone(), argument.span)),
        _ => None,
    };
    for call in text.rules.iter().flat_map(|rule| Uses::of(rule).calls) {
        let pointer = pointer_of(call).and_then(symbol);
        if let Some((_, span)) = pointer.filter(|(text, _)| !json::is_pointer(text.as_bytes())) {
            let problem = Problem::new(span, "this is no JSON Pointer, so it finds nothing");
            report.add(problem.help("write one like \"/Tags/0/Key\", or \"\" for the whole document"));
        }
        let Form::Apply(functor, arguments) = call else { continue };
        let [Some((text, span))] = &Vec::from_iter(arguments.iter().map(symbol))[..] else { continue };
        let (argument, mut scratch) = ([Value::from(&**text)], Vec::new());
        match functor {
            Functor::ToNumber if !cutwater_plan::value::ignored_by_to_number(text.as_bytes()).is_empty() => report.add(
                Problem::new(*span, "`to_number` reads only the whole number at the start of this")
                    .help("`to_decimal`, `to_time` and `semver_key` read all of a symbol"),
            ),
            Functor::Builtin(builtin)
                if builtin.parameters() == [Type::Symbol]
                    && functor.apply(&argument, &mut scratch).is_none()
                    && functor.fault(&argument) != Fault::Missing =>
            {
                report.add(Problem::new(*span, "this is malformed, so the expression never has a value"))
            }
            _ => {}
        }
    }
}

/// Reports each key of `json_keys` that `cat` puts into a pointer as it is.
pub(crate) fn unescaped_keys(text: &Text<'_>, report: &mut Report) {
    for uses in text.rules.iter().map(Uses::of) {
        let mut waiting = Vec::from_iter(uses.calls.iter().filter_map(|call| pointer_of(call)));
        let mut followed = BTreeSet::new();
        while let Some(part) = waiting.pop() {
            match &part.form {
                Form::Apply(Functor::Cat, parts) => waiting.extend(parts),
                Form::Variable(name) if followed.insert(name) => {
                    waiting.extend(uses.equated.get(name).into_iter().flatten())
                }
                Form::Generate(Members::Keys, _) => report.add(
                    Problem::new(
                        part.span,
                        "these keys become part of a pointer, which misses any that has a `/` or a `~`",
                    )
                    .help("escape each, as in `cat(\"/Tags\", json_pointer(key))`"),
                ),
                _ => {}
            }
        }
    }
}

/// That of a functor of JSON.
fn pointer_of<'r>(call: &'r Form<'r>) -> Option<&'r Expression<'r>> {
    match call {
        Form::Generate(Members::Elements | Members::Keys, arguments) => Some(&arguments[1]),
        Form::Apply(Functor::Builtin(builtin), arguments) if builtin.takes_parsed() => Some(&arguments[1]),
        _ => None,
    }
}

/// How many arguments the bodies of a text give each relation, where they first name it.
pub(crate) fn arities(text: &Text<'_>) -> BTreeMap<String, usize> {
    let atoms = text.rules.iter().flat_map(|rule| Uses::of(rule).atoms).rev();
    atoms.map(|atom| (atom.relation.text.to_owned(), atom.arguments.len())).collect()
}

/// Where a rule first has each of some variables.
pub(crate) fn first_uses<'n>(rule: &Rule<'_>, names: impl Iterator<Item = &'n str>) -> Vec<Option<Span>> {
    let variables = Uses::of(rule).variables;
    names.map(|name| variables.get(name).map(|spans| spans[0])).collect()
}

/// Where a rule has each variable, the atoms of its body, the arguments of its `cidr_contains`, and its functors.
#[derive(Default)]
struct Uses<'r> {
    variables: BTreeMap<&'r str, Vec<Span>>,
    atoms: Vec<&'r Atom<'r>>,
    addresses: Vec<&'r Expression<'r>>,
    calls: Vec<&'r Form<'r>>,
    /// What each variable is equated with.
    equated: BTreeMap<&'r str, Vec<&'r Expression<'r>>>,
}

impl<'r> Uses<'r> {
    fn of(rule: &'r Rule<'r>) -> Self {
        let mut uses = Uses::default();
        rule.heads.iter().chain(&rule.better).for_each(|head| uses.arguments(None, &head.arguments));
        uses.formula(&rule.body);
        uses
    }

    fn formula(&mut self, formula: &'r Formula<'r>) {
        match formula {
            Formula::Condition(Condition::Atom(atom)) => {
                self.atoms.push(atom);
                self.arguments(test_named(atom.relation.text), &atom.arguments);
            }
            Formula::Condition(Condition::Test(test, sides)) => {
                for (side, other) in sides.iter().zip(sides.iter().rev()) {
                    if let (Test::Equal, Form::Variable(name)) = (test, &side.form) {
                        self.equated.entry(name).or_default().push(other);
                    }
                }
                self.arguments(Some(*test), &sides[..])
            }
            Formula::Condition(Condition::Truth(..)) => {}
            Formula::Not(inner) => self.formula(inner),
            Formula::All(parts) | Formula::Any(parts) => parts.iter().for_each(|part| self.formula(part)),
        }
    }

    /// Those of a test, or of anything else.
    fn arguments(&mut self, test: Option<Test>, arguments: &'r [Expression<'r>]) {
        for argument in arguments {
            self.addresses.extend((test == Some(Test::CidrContains)).then_some(argument));
            match &argument.form {
                Form::Variable(name) => self.variables.entry(name).or_default().push(argument.span),
                Form::Wildcard | Form::Now | Form::Constant(_) => {}
                Form::Apply(_, inner) | Form::Range(inner) | Form::Generate(_, inner) => {
                    self.calls.push(&argument.form);
                    self.arguments(None, inner);
                }
                Form::Cast(inner, _) => self.arguments(test, std::slice::from_ref(inner)),
                Form::Aggregate(aggregate) => {
                    self.arguments(None, std::slice::from_ref(&aggregate.target));
                    self.formula(&aggregate.body);
                }
            }
        }
    }
}
