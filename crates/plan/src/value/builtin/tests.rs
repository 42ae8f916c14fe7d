use super::{Builtin::*, *};

fn applied(builtin: Builtin, arguments: &[Value]) -> String {
    builtin.apply(arguments, &mut Vec::new()).map_or_else(|fault| format!("{fault:?}"), |value| value.to_string())
}

#[track_caller]
fn check(builtin: Builtin, cases: &[(&str, &str)]) {
    for &(text, expected) in cases {
        assert_eq!(applied(builtin, &[text.into()]), expected, "{text}");
    }
}

#[test]
fn equal_documents_have_one_canonical_form() {
    for (text, expected) in [
        (
            r#" {"b": [1.0, -0, 1e2, 0.50], "a": 1, "a": {"z": null, "y": true}} "#,
            r#"{"a":{"y":true,"z":null},"b":[1,0,100,0.5]}"#,
        ),
        (r#"{"a ": 1, "a\n": 2, "a\"": 3, "a#": 4, "\u0061": 5}"#, r#"{"a":5,"a\n":2,"a ":1,"a\"":3,"a#":4}"#),
        (r#""\ud83c\udf0a\/\u001F""#, r#""🌊/\u001f""#),
        (
            "[1e20, 1e21, 0.000001, 12e-8, 0.1000000000000000000001]",
            "[100000000000000000000,1e+21,0.000001,1.2e-7,0.1000000000000000000001]",
        ),
    ] {
        assert_eq!(json::canonical(text.as_bytes()).unwrap(), expected);
    }
}

#[test]
fn a_document_is_refused_beyond_its_limits() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let long = |bytes| format!(r#"  "{}""#, "a".repeat(bytes - 2));
    let is_taken = |text: String| json::canonical(text.as_bytes()).is_ok();
    assert_eq!([nested(json::MAX_DEPTH), long(json::MAX_BYTES)].map(is_taken), [true; 2]);
    let refused = [nested(json::MAX_DEPTH + 1), nested(1 << 20), long(json::MAX_BYTES + 1), "1e9999999999".into()];
    assert_eq!(refused.map(is_taken), [false; 4]);
    assert_eq!(["10e2147483647", "0.01e-2147483648"].map(String::from).map(is_taken), [false; 2]);
}

#[test]
fn a_time_needs_its_zone() {
    check(
        ToTime,
        &[
            ("1970-01-01T00:00:03Z", "3"),
            ("1969-12-31t23:59:59.999999999999z", "-1"),
            ("1970-01-01 02:00:00+02", "0"),
            ("1970-01-01 00:00:00-00:19:32", "1172"),
            ("9999-12-31T23:59:59Z", "253402300799"),
            ("1998-12-31T15:59:60-08:00", "915148800"),
        ],
    );
    for text in
        ["1970-01-01T00:00:03", "1970-01-01", "2023-02-29T00:00:00Z", "1970-01-01T00:00:60Z", "19700101T000000Z"]
    {
        check(ToTime, &[(text, "Undefined")]);
    }
    let texts = [-1, 253402300799, 253402300800, i64::MIN].map(|seconds| applied(FromTime, &[seconds.into()]));
    assert_eq!(texts, ["1969-12-31T23:59:59Z", "9999-12-31T23:59:59Z", "Undefined", "Undefined"]);
}

#[test]
fn a_decimal_fits_its_places_exactly() {
    let at = |text: &str, places: i64| applied(ToDecimal, &[text.into(), places.into()]);
    assert_eq!([at("9.8", 1), at("-9.80", 1), at("1e-2", 3), at("0", i64::MAX)], ["98", "-98", "10", "0"]);
    assert_eq!(at("-922337203685477580.8", 1), i64::MIN.to_string());
    let refused = [at("9.85", 1), at("9.8x", 1), at(" 9", 1), at(".", 1), at("10", -1), at("1", 19), at("1", i64::MAX)];
    assert_eq!(refused, ["Undefined"; 7]);
}

#[test]
fn the_keys_of_versions_sort_as_they_do() {
    let long = |digits| format!("1.0.0-{}", "9".repeat(digits));
    let (numbers, rest) =
        ([25, 26, 100].map(long), "-a -a.1 -a.b -a-b -b.2 -b.11 +x".split(' ').map(|it| format!("1.0.0{it}")));
    let versions = ["0.9.9".into()].into_iter().chain(numbers).chain(rest).chain(["1.9.0".into(), "1.10.0".into()]);
    let keys = Vec::from_iter(versions.map(|version: String| applied(SemverKey, &[version[..].into()])));
    assert!(keys.is_sorted_by(|a, b| a < b), "{keys:?}");
    check(SemverKey, &[("1.0.0", &keys[10]), ("v1.0.0", "Undefined"), ("1.0", "Undefined"), ("1.0.0-01", "Undefined")]);
}

#[test]
fn sortable_addresses_are_addresses_too() {
    check(IpFirst, &[("10.1.2.3/8", "v4:010.000.000.000"), ("::1", "v6:0000:0000:0000:0000:0000:0000:0000:0001")]);
    check(IpLast, &[("0.0.0.0/0", "v4:255.255.255.255"), ("v4:10.0.0.1", "Undefined")]);
    check(IpNext, &[("v4:010.000.000.255", "v4:010.000.001.000"), ("9.0.0.0/8", "v4:010.000.000.000")]);
    check(IpNext, &[("255.255.255.255", "Missing"), ("::/0", "Missing"), ("a", "Undefined")]);
    check(IpText, &[("v6:2001:0db8:0000:0000:0000:0000:0000:0001", "2001:db8::1"), ("10.1.2.3/8", "10.0.0.0/8")]);
    check(CidrLength, &[("10.0.0.0/8", "8"), ("::1", "128")]);
    check(IpFamily, &[("10.0.0.0/8", "4"), ("::ffff:10.0.0.1", "6")]);
}
