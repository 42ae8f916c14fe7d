//! The text of random subsumptive rules, and of what a recursion may do with the numbers that they compare.

use cutwater_plan::{Extreme, Relation, Subsumption};
use cutwater_rows::Type;
use fastrand::Rng;

use super::{Numbers, pick, rules::Writer};

/// Gives some of these relations a subsumptive rule. Returns what each has, and the text.
pub(super) fn rules(rng: &mut Rng, relations: &[Relation]) -> (Vec<Option<Subsumption>>, String) {
    let (usual, mut text) = (pick(rng, &[Extreme::Least, Extreme::Greatest]), String::new());
    let percent = pick(rng, &[0, 0, 80]);
    let subsume = |relation: &Relation| {
        let numbers = (0..relation.columns.len()).filter(|&column| relation.columns[column].kind == Type::Number);
        let column = rng.choice(Vec::from_iter(numbers)).filter(|_| rng.usize(..100) < percent)?;
        let best = pick(rng, &[usual, usual, usual, Extreme::Least]);
        let [worse, better] = ["a", "b"].map(|number| {
            let argument = |index| if index == column { number.to_owned() } else { format!("g{index}") };
            format!("{}({})", relation.name, Vec::from_iter((0..relation.columns.len()).map(argument)).join(", "))
        });
        let test = match best {
            Extreme::Least => pick(rng, &["b <= a", "b < a", "a > b", "!(a < b)"]),
            Extreme::Greatest => pick(rng, &["a <= b", "a < b", "b >= a", "!(b <= a)"]),
        };
        text += &format!("{worse} <= {better} :- {test}.\n");
        Some(Subsumption { column, best })
    };
    (relations.iter().map(subsume).collect(), text)
}

impl Writer<'_> {
    /// Now and then, a further literal that limits a provisional number.
    pub fn limit(&mut self) -> Option<String> {
        let (_, best) = self.rng.choice(&self.provisional).cloned().filter(|_| self.chance(25))?;
        let test = if best == Extreme::Least { "<=" } else { ">" };
        Some(format!(", {} {test} {}", self.monotone(best, 1)?, self.term(Type::Number)))
    }

    /// A number for the head, if there is a provisional one. It is no better than that, or else is one of a few values.
    pub fn monotone_number(&mut self, best: Extreme) -> Option<String> {
        let (number, other) = (self.monotone(best, 0)?, self.term(Type::Number));
        let (sign, worse) = if best == Extreme::Least { ("+", "max") } else { ("-", "min") };
        Some(match self.rng.usize(..8) {
            0 => number,
            1 => format!("{worse}({number}, {other})"),
            2..5 => format!("{} {sign} ({other} band 3)", self.fitting(number)),
            _ => format!("max(min({}, 9), -4)", self.monotone(best, 2)?),
        })
    }

    /// The same number, or one that a few operations cannot take beyond 64 bits.
    fn fitting(&self, number: String) -> String {
        if self.numbers == Numbers::Small { format!("max(min({number}, 99), -99)") } else { number }
    }

    fn monotone(&mut self, best: Extreme, depth: usize) -> Option<String> {
        if depth == 0 {
            let fitting = Vec::from_iter(self.provisional.iter().filter(|(_, other)| *other == best));
            return self.rng.choice(fitting).map(|(name, _)| name.clone());
        }
        let (inner, other) = (self.monotone(best, depth - 1)?, self.term(Type::Number));
        let [inner, other] = [inner, other].map(|it| self.fitting(it));
        Some(match self.rng.usize(..8) {
            0 => format!("({inner} + {})", self.monotone(best, 0).map(|it| self.fitting(it))?),
            1 => format!("({inner} {} 2)", pick(self.rng, &["*", "/"])),
            2 => format!("{}({other}, {inner})", pick(self.rng, &["min", "max"])),
            3..6 => format!("({inner} {} {other})", pick(self.rng, &["+", "-"])),
            _ => inner,
        })
    }
}
