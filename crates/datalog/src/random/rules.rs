//! The text of random rules. Each literal uses only variables that those before it ground; then they are shuffled.

use cutwater_plan::{Extreme, Relation, Subsumption, cidr::Block};
use cutwater_rows::Type;
use fastrand::Rng;

use super::{Numbers, Vocabulary, pick, subsumption};

const MAX_AGGREGATE_DEPTH: usize = 2;

/// Rules for the relations from `lower` on, which may use all those before.
pub(super) fn stratum(
    rng: &mut Rng,
    (vocabulary, numbers): (&Vocabulary, Numbers),
    relations: &[Relation],
    lower: usize,
    recursive: bool,
) -> String {
    let (lower, heads) = relations.split_at(lower);
    let (subsumptions, mut text) = subsumption::rules(rng, heads);
    for (number, head) in heads.iter().enumerate() {
        for index in 0..rng.usize(1..3) + usize::from(recursive) {
            let own = if recursive && index > 0 { heads } else { &[] };
            let writer = &mut Writer {
                rng,
                vocabulary,
                numbers,
                lower,
                own,
                grounded: Vec::new(),
                provisional: Vec::new(),
                named: 0,
                depth: 0,
            };
            text += &writer.rule(head, subsumptions[number], &subsumptions);
        }
    }
    text
}

pub(super) struct Writer<'a> {
    pub rng: &'a mut Rng,
    vocabulary: &'a Vocabulary,
    pub numbers: Numbers,
    lower: &'a [Relation],
    /// The relations that the rule recurses through, if it does.
    own: &'a [Relation],
    grounded: Vec<(String, Type)>,
    /// The variables that hold the numbers of subsumed relations of the recursion. They are not among the grounded.
    pub provisional: Vec<(String, Extreme)>,
    named: usize,
    /// How many aggregates are open.
    depth: usize,
}

impl Writer<'_> {
    pub fn chance(&mut self, percent: usize) -> bool {
        self.rng.usize(..100) < percent
    }

    fn rule(&mut self, head: &Relation, subsumption: Option<Subsumption>, of_own: &[Option<Subsumption>]) -> String {
        let mut body = Vec::new();
        if !self.own.is_empty() {
            let count = if self.chance(30) { 2 } else { 1 };
            for _ in 0..count {
                let index = self.rng.usize(..self.own.len());
                body.push(self.atom_of(&self.own[index], of_own[index]));
            }
        }
        let atoms = if self.own.is_empty() && self.chance(92) { self.rng.usize(1..3) } else { self.rng.usize(..2) };
        let mut body = self.body(body, atoms);
        body.extend(self.limit());
        let argument = |kind| if self.chance(85) { self.term(kind) } else { self.bounded(kind) };
        let mut arguments: Vec<_> = head.columns.iter().map(|column| column.kind).map(argument).collect();
        if let Some(Subsumption { column, best }) = subsumption
            && let Some(number) = self.monotone_number(best)
        {
            arguments[column] = if self.chance(80) {
                number
            } else {
                body += &format!(", n = {number}");
                "n".to_owned()
            };
        }
        format!("{}({}) :- {body}.\n", head.name, arguments.join(", "))
    }

    fn body(&mut self, mut literals: Vec<String>, atoms: usize) -> String {
        literals.extend((0..atoms).map(|_| self.atom()));
        for _ in 0..pick(self.rng, &[0, 0, 1, 1, 1, 2, 3]) >> self.depth.min(1) {
            let literal = match self.rng.usize(..12) {
                0..4 if self.depth < MAX_AGGREGATE_DEPTH => self.aggregate(),
                5 | 6 | 8 if self.reads_values() => {
                    let generator = self.generator(1);
                    format!("{} = {generator}", self.result(Type::Symbol))
                }
                4 | 5 => self.equation(),
                6 => self.range(),
                7 if self.depth == 0 => self.disjunction(),
                _ => self.filter(),
            };
            literals.push(literal);
        }
        while self.chance(self.vocabulary.cidr_percent >> (literals.len() / 3)) {
            literals.push(self.cidr_test());
        }
        if self.depth > 0 && self.chance(35) {
            literals.push(if self.depth < MAX_AGGREGATE_DEPTH && self.chance(25) {
                self.aggregate()
            } else {
                self.filter()
            });
        }
        if self.chance(30) {
            self.rng.shuffle(&mut literals);
        }
        if literals.is_empty() { "true".to_owned() } else { literals.join(", ") }
    }

    fn fresh(&mut self, kind: Type) -> String {
        self.named += 1;
        self.grounded.push((format!("x{}", self.named), kind));
        format!("x{}", self.named)
    }

    fn variable(&mut self, kind: Type) -> Option<String> {
        let fitting: Vec<_> = self.grounded.iter().filter(|(_, other)| *other == kind).collect();
        self.rng.choice(fitting).map(|(name, _)| name.clone())
    }

    fn constant(&mut self, kind: Type) -> String {
        let written = format!("{:?}", self.vocabulary.constant(self.rng, kind).value());
        if written.starts_with('-') { format!("({written})") } else { written }
    }

    pub fn term(&mut self, kind: Type) -> String {
        self.variable(kind).filter(|_| self.chance(90)).unwrap_or_else(|| self.constant(kind))
    }

    fn atom(&mut self) -> String {
        let relation = &self.lower[self.rng.usize(..self.lower.len())];
        self.atom_of(relation, None)
    }

    /// A positive atom. As a rule it joins with what came before on one column.
    fn atom_of(&mut self, relation: &Relation, subsumption: Option<Subsumption>) -> String {
        let width = relation.columns.len();
        let key = self.rng.usize(..relation.columns.len().max(1));
        let mut arguments = vec![String::new(); width];
        for index in (key..width).chain(0..key) {
            if let Some(subsumption) = subsumption.filter(|subsumption| subsumption.column == index) {
                arguments[index] = format!("p{}", self.provisional.len());
                self.provisional.push((arguments[index].clone(), subsumption.best));
                continue;
            }
            let kind = relation.columns[index].kind;
            let joins = self.chance(if index == key { 85 } else { 30 / width });
            arguments[index] = match (self.variable(kind).filter(|_| joins), self.rng.usize(..15 * width)) {
                (Some(variable), _) => variable,
                (None, 0) => self.constant(kind),
                (None, 1) => self.expression(kind, 1),
                (None, _) if self.chance(15) => "_".to_owned(),
                (None, _) => self.fresh(kind),
            };
        }
        format!("{}({})", relation.name, arguments.join(", "))
    }

    fn filter(&mut self) -> String {
        let kind = self.vocabulary.kind(self.rng);
        let not = pick(self.rng, &["", "!"]);
        match self.rng.usize(..10) {
            0..5 => {
                let relation = &self.lower[self.rng.usize(..self.lower.len())];
                let argument = |kind| if self.chance(30) { "_".to_owned() } else { self.expression(kind, 1) };
                let arguments: Vec<_> = relation.columns.iter().map(|column| column.kind).map(argument).collect();
                format!("!{}({})", relation.name, arguments.join(", "))
            }
            5 if self.reads_values() => {
                format!("{not}starts_with({}, {})", self.expression(Type::Symbol, 1), self.term(Type::Symbol))
            }
            5 if self.chance(70) => format!("{not}contains({}, {})", self.term(Type::Symbol), self.term(Type::Symbol)),
            5 => format!(
                r#"{not}match("{}", {})"#,
                pick(self.rng, &["a.*", "[ab]?", "..", "("]),
                self.term(Type::Symbol)
            ),
            _ => {
                let test = pick(self.rng, &["=", "!=", "!=", "<", "<=", ">", ">="]);
                format!("{not}({} {test} {})", self.term(kind), self.expression(kind, 1))
            }
        }
    }

    /// Mostly of the latest symbol and an earlier one, so that it joins two atoms.
    fn cidr_test(&mut self) -> String {
        let latest = self.grounded.iter().rfind(|(_, kind)| *kind == Type::Symbol).map(|(name, _)| name.clone());
        let mut sides = [latest.unwrap_or_else(|| self.constant(Type::Symbol)), self.term(Type::Symbol)];
        self.rng.shuffle(&mut sides);
        // New rules may compute what is no address, but not have it as a constant.
        let is_refused =
            |side: &str| side.starts_with('"') && Block::parse(side.trim_matches('"').as_bytes()).is_none();
        let sides = sides.map(|side| if is_refused(&side) { format!("cat({side}, \"\")") } else { side });
        format!("{}cidr_contains({})", pick(self.rng, &["", "", "", "!"]), sides.join(", "))
    }

    fn disjunction(&mut self) -> String {
        let grounded = self.grounded.len();
        let first = self.filter();
        let text = match self.rng.usize(..3) {
            0 => format!("!({first}, {})", self.filter()),
            1 => format!("({first} ; {})", self.filter()),
            _ => format!("({first} ; {}, {})", self.atom(), self.filter()),
        };
        self.grounded.truncate(grounded);
        text
    }

    fn equation(&mut self) -> String {
        let kind = self.vocabulary.kind(self.rng);
        let value = if self.chance(25) { self.term(kind) } else { self.bounded(kind) };
        format!("{} = {value}", self.fresh(kind))
    }

    /// A variable that takes a result: mostly a new one.
    fn result(&mut self, kind: Type) -> String {
        if self.chance(12) { self.term(kind) } else { self.fresh(kind) }
    }

    fn range(&mut self) -> String {
        let bounds: Vec<_> =
            (0..pick(self.rng, &[2, 2, 3])).map(|_| format!("{} % 4", self.term(Type::Number))).collect();
        format!("{} = range({})", self.result(Type::Number), bounds.join(", "))
    }

    fn aggregate(&mut self) -> String {
        let outside = self.grounded.len();
        let atoms = pick(self.rng, &[1, 1, 1, 2]);
        self.depth += 1;
        let body = self.body(Vec::new(), atoms);
        self.depth -= 1;
        let summary = pick(self.rng, &["count", "sum", "min", "max"]);
        let selects = summary.starts_with('m');
        let kind = if selects { self.vocabulary.kind(self.rng) } else { Type::Number };
        let own = self.grounded[outside..].iter().rfind(|(_, other)| *other == kind).map(|(name, _)| name.clone());
        let target = match own {
            _ if summary == "count" => String::new(),
            Some(own) if self.chance(75) => own,
            _ => self.expression(kind, 1),
        };
        let target =
            if summary == "sum" && self.numbers == Numbers::Small { format!("{target} % 1000") } else { target };
        let own = self.grounded.split_off(outside);
        let mut text = format!("{} = {summary} {target} : {{ {body} }}", self.result(kind));
        for (witness, kind) in own {
            if selects && self.chance(30) {
                text += &format!(", {} = {witness}", self.fresh(kind));
            }
        }
        text
    }

    /// An expression that cannot keep a recursion going.
    fn bounded(&mut self, kind: Type) -> String {
        match (self.expression(kind, 2), kind) {
            (free, _) if self.own.is_empty() => free,
            (free, Type::Number) => format!("{free} % 6"),
            (free, Type::Symbol) => format!("substr({free}, 0, 2)"),
        }
    }

    fn reads_values(&mut self) -> bool {
        self.vocabulary.builtin_percent > 0 && self.chance(self.vocabulary.builtin_percent)
    }

    fn pointer(&mut self) -> &'static str {
        pick(self.rng, &[r#""""#, r#""""#, r#""/a""#, r#""/a""#, r#""/b""#, r#""/b/a""#, r#""/0/a""#, r#""/a/1""#])
    }

    fn generator(&mut self, depth: usize) -> String {
        let text = self.expression(Type::Symbol, depth);
        match pick(self.rng, &["json_each", "json_each", "json_keys", "split"]) {
            "split" => format!("split({text}, {:?})", pick(self.rng, &[",", ",", "a", ""])),
            name => format!("{name}({text}, {})", self.pointer()),
        }
    }

    fn builtin(&mut self, kind: Type, depth: usize) -> String {
        let (text, pointer) = (self.expression(Type::Symbol, depth - 1), self.pointer());
        match (kind, self.rng.usize(..10)) {
            (_, 0..4) => {
                let first = if self.chance(70) { self.builtin(kind, depth) } else { self.expression(kind, depth - 1) };
                let is_generator = ["json_each", "json_keys", "split"].iter().any(|name| first.starts_with(name));
                let first = if is_generator { format!("trim({first})") } else { first };
                format!("coalesce({first}, {})", self.expression(kind, depth - 1))
            }
            (Type::Number, 4..7) => format!("json_number({text}, {pointer})"),
            (Type::Number, 7) => format!("to_decimal({text}, {})", self.term(Type::Number)),
            (Type::Number, _) => format!("{}({text})", pick(self.rng, &["to_time", "cidr_length", "ip_family"])),
            (Type::Symbol, 4 | 5) => format!("{}({text}, {pointer})", pick(self.rng, &["json_text", "json_value"])),
            (Type::Symbol, 6) => self.generator(depth - 1),
            (Type::Symbol, 7) => format!("from_time({})", self.expression(Type::Number, depth - 1)),
            (Type::Symbol, _) => {
                let names = ["lower", "upper", "trim", "semver_key", "ip_first", "ip_last", "ip_next", "ip_text"];
                format!("{}({text})", pick(self.rng, &names))
            }
        }
    }

    fn expression(&mut self, kind: Type, depth: usize) -> String {
        if depth == 0 || self.chance(if depth == 1 { 55 } else { 5 }) {
            return self.term(kind);
        }
        if self.reads_values() {
            return self.builtin(kind, depth);
        }
        let choice = self.rng.usize(..12);
        let operator =
            pick(self.rng, &["+", "+", "-", "-", "*", "/", "%", "^", "band", "bor", "bxor", "bshl", "bshr", "lor"]);
        let prefix = pick(self.rng, &["-", "bnot", "lnot"]);
        let extreme = pick(self.rng, &["min", "max"]);
        let [fitting, short] = if self.numbers == Numbers::Small { [" % 9", "9"] } else { ["", "-1"] };
        let fitting = if operator.len() == 1 || choice == 3 { fitting } else { "" };
        let mut part = |kind| self.expression(kind, depth - 1);
        match (kind, choice) {
            (_, 0) => format!("{extreme}({}, {})", part(kind), part(kind)),
            (Type::Number, 1) => format!("strlen({})", part(Type::Symbol)),
            (Type::Number, 2) => format!("to_number(substr({}, 0, {short}))", part(Type::Symbol)),
            (Type::Number, 3) => format!("({prefix} ({}{fitting}))", part(kind)),
            (Type::Number, _) => format!("(({}{fitting}) {operator} ({}{fitting}))", part(kind), part(kind)),
            (Type::Symbol, 1..4) => format!("to_string({})", part(Type::Number)),
            (Type::Symbol, 4..7) => format!("substr({}, {}, {})", part(kind), part(Type::Number), part(Type::Number)),
            (Type::Symbol, _) => format!("cat({}, {})", part(kind), part(kind)),
        }
    }
}
