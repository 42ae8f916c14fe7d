//! How values become bytes.
//!
//! Messages and snapshots are *tagged*: MessagePack, with the names of fields and variants. A reader skips a field that it does
//! not know, and one that has `#[serde(default)]` may be absent. So a field can be added while two builds run side by side.
//! MessagePack has one `nil`, so `Some(None)` reads back as `None`. Bytes belong in a `Bytes`, as a `Vec<u8>` is a list of numbers.
//!
//! Frames that carry rows, and the records of files, are *positional*: postcard, with no names. Such a form never changes.

use serde::{Serialize, de::DeserializeOwned};

use crate::Fatal;

/// A value in the tagged encoding.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("every value can be encoded")
}

/// Appends a value in the tagged encoding.
pub fn encode_into(out: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write_named(out, value).expect("every value can be encoded")
}

/// The same without the names of fields, for what is stored very often. A new field must be its struct's last.
pub fn encode_unnamed_into(out: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write(out, value).expect("every value can be encoded")
}

/// Reads a tagged value, such as `Io::send` sends.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Fatal> {
    rmp_serde::from_slice(bytes).map_err(Fatal::malformed::<T>)
}

/// Reads the first of several tagged values, and leaves the rest.
pub fn decode_next<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Fatal> {
    rmp_serde::from_read(bytes).map_err(Fatal::malformed::<T>)
}

/// Reads what `Io::send_positional` or [`record::put_value`](crate::record::put_value) wrote.
pub fn decode_positional<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Fatal> {
    postcard::from_bytes(bytes).map_err(Fatal::malformed::<T>)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Report { cut: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Hello,
        Report {
            #[serde(default)]
            names: Vec<String>,
            cut: u64,
        },
    }

    #[test]
    fn builds_that_differ_by_a_field_read_each_others_messages() {
        let later = |names| Later::Report { names, cut: 7 };
        assert_eq!(decode::<Later>(&encode(&Earlier::Report { cut: 7 })).unwrap(), later(Vec::new()));
        assert_eq!(decode::<Earlier>(&encode(&later(vec!["a".into()]))).unwrap(), Earlier::Report { cut: 7 });
        assert!(decode::<Earlier>(&encode(&Later::Hello)).is_err());
    }
}
