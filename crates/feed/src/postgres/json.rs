//! The text of a `json`, a `jsonb` or an array, as the JSON that `to_jsonb` makes of it.
//!
//! An element that is no number, boolean or document is a string with Postgres's own text.

use anyhow::{Context, Result};
use serde_json::Value;

use super::{catalog::Attribute, table::BOOLEAN};

/// The OIDs of `json` and `jsonb`.
const DOCUMENTS: [u32; 2] = [114, 3802];
/// Those of the integers, the floats and `numeric`.
const NUMBERS: [u32; 6] = [20, 21, 23, 700, 701, 1700];

/// Whether a `json` column can be filled from this one.
pub(super) fn fits(attribute: &Attribute) -> bool {
    DOCUMENTS.contains(&attribute.base_type_id) || attribute.element_type_id.is_some()
}

/// The JSON of an array such as `{{1,2},{NULL,4}}` or `[0:1]={"a b",c}`, whose elements have this type.
pub(super) fn of_array(text: &str, type_id: u32) -> Result<String> {
    let mut rest = &text[text.find('{').context("this is no array")?..];
    let mut json = String::with_capacity(rest.len());
    while let Some(first) = rest.chars().next() {
        if let Some(at) = "{},".find(first) {
            json += &"[],"[at..=at];
            rest = &rest[1..];
            continue;
        }
        let (element, is_quoted);
        (element, is_quoted, rest) = take_element(rest).context("this array has no end")?;
        match &*element {
            "NULL" if !is_quoted => json += "null",
            truth if type_id == BOOLEAN => json += if truth == "t" { "true" } else { "false" },
            number if NUMBERS.contains(&type_id) && number.ends_with(|it: char| it.is_ascii_digit()) => json += number,
            document if DOCUMENTS.contains(&type_id) => json += document,
            _ => json += &Value::from(element).to_string(),
        }
    }
    Ok(json)
}

/// The text of the first element, whether it is in quotes, and what follows it.
fn take_element(text: &str) -> Option<(String, bool, &str)> {
    let Some(inside) = text.strip_prefix('"') else {
        let (element, rest) = text.split_at(text.find([',', '}'])?);
        return Some((element.to_owned(), false, rest));
    };
    let (mut element, mut characters) = (String::new(), inside.chars());
    loop {
        element.push(match characters.next()? {
            '"' => return Some((element, true, characters.as_str())),
            '\\' => characters.next()?,
            other => other,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_becomes_what_to_jsonb_makes_of_it() {
        for (array, type_id, json) in [
            ("{}", 25, "[]"),
            (r#"[0:3]={a,"b,\"}\\",NULL,"NULL"}"#, 25, r#"["a","b,\"}\\",null,"NULL"]"#),
            ("{{1,-2},{NULL,4}}", 23, "[[1,-2],[null,4]]"),
            ("{1.50,1e+30,NaN,-Infinity}", 701, r#"[1.50,1e+30,"NaN","-Infinity"]"#),
            ("{t,f}", BOOLEAN, "[true,false]"),
            (r#"{"{\"a\": [1]}",2}"#, 3802, r#"[{"a": [1]},2]"#),
        ] {
            assert_eq!(of_array(array, type_id).unwrap(), json);
        }
    }
}
