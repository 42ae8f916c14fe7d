//! Whose a row is, going by the symbol in its tenant's column.

/// A longer symbol is no tenant's name, and too long to be logged as one.
const MOST_NAME_BYTES: usize = 1024;

/// Who waits while a program sets a row aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner<'a> {
    /// The tenant of this name.
    Tenant(&'a str),
    /// The symbol can name no tenant, so nobody else reads the row.
    Operator,
}

impl<'a> Owner<'a> {
    /// That of the rows with this symbol.
    pub fn of(symbol: &'a [u8]) -> Owner<'a> {
        let name = (1..=MOST_NAME_BYTES).contains(&symbol.len()).then(|| str::from_utf8(symbol).ok());
        name.flatten().map_or(Owner::Operator, Owner::Tenant)
    }

    /// The name under which its gaps are logged, which is also that of its queries' tenant.
    pub const fn name(self) -> &'a str {
        match self {
            Owner::Tenant(name) => name,
            Owner::Operator => "",
        }
    }
}
