use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::json;

use super::*;

/// What a record does to `vm(name: symbol, zone: symbol, port: number)`, in which a missing zone is `none`.
fn convert(keys: &[&str], key: Option<&str>, value: Option<&str>) -> String {
    let columns = [("name", ColumnType::Symbol), ("zone", ColumnType::Symbol), ("port", ColumnType::Number)]
        .map(|(name, kind)| Column { name: name.into(), kind, is_key: keys.contains(&name), default: None });
    let relation = Relation { name: "vm".into(), columns: columns.into(), has_key: !keys.is_empty() };
    let topic = Topic::new(relation, &[("vm.zone".into(), "none".into())]).unwrap();
    match topic.convert(key.map(str::as_bytes), value.map(str::as_bytes)) {
        Ok(Change::Upsert(row)) => format!("+{}", json!(row)),
        Ok(Change::Delete(row)) => format!("-{}", json!(row)),
        Ok(Change::Move { from, to }) => format!("-{} +{}", json!(from), json!(to)),
        Ok(Change::Truncate) => "truncate".into(),
        Err(error) if error.is::<AmbiguousKey>() => format!("{error:#}; it cannot be skipped"),
        Err(error) => format!("{error:#}"),
    }
}

#[test]
fn a_key_is_an_object_a_string_or_plain_text_and_a_tombstone_deletes_by_it() {
    for key in [r#"{"name": "007"}"#, r#""007""#, "007"] {
        assert_eq!(convert(&["name"], Some(key), Some(r#"{"port": 22, "other": [1.5]}"#)), r#"+["007","none",22]"#);
        assert_eq!(convert(&["name"], Some(key), None), r#"-["007",null,null]"#);
    }
    assert_eq!(convert(&["port"], Some("22"), None), "-[null,null,22]");
    assert_eq!(convert(&["name", "port"], Some(r#"{"port": 22, "name": "a"}"#), None), r#"-["a",null,22]"#);
}

#[test]
fn a_field_that_is_missing_has_its_columns_default_and_one_that_is_null_has_not() {
    let columns =
        vec![Column { name: "port".into(), kind: ColumnType::Number, is_key: false, default: Some(json!(22)) }];
    let topic = Topic::new(Relation { name: "vm".into(), columns, has_key: false }, &[]).unwrap();
    let rows =
        ["{}", r#"{"port": 80}"#, r#"{"port": null}"#].map(|value| topic.convert(None, Some(value.as_bytes())).ok());
    assert_eq!(rows, [Some(Change::Upsert(vec![json!(22)])), Some(Change::Upsert(vec![json!(80)])), None]);
}

#[test]
fn two_keys_never_become_one_number() {
    for key in ["022", "+22", "22 ", r#""022""#, r#"{"port": "022"}"#] {
        assert!(convert(&["port"], Some(key), None).ends_with("must be written as 22"), "{key}");
    }
}

#[test]
fn nor_do_two_keys_that_differ_in_a_field_which_the_relations_key_lacks() {
    for value in [None, Some(r#"{"port": 22}"#)] {
        let said = convert(&["name"], Some(r#"{"name": "a", "zone": "eu"}"#), value);
        assert!(said.starts_with("the key has the field `zone`") && said.ends_with("cannot be skipped"), "{said}");
    }
}

#[test]
fn nor_do_a_null_and_the_value_that_stands_for_it() {
    assert_eq!(convert(&["name", "zone"], Some(r#"{"name": "a"}"#), None), r#"-["a","none",null]"#);
    assert!(convert(&["name", "zone"], Some(r#"{"name": "a", "zone": "none"}"#), None).ends_with("cannot be skipped"));
}

#[test]
fn without_a_key_in_the_record_or_in_the_relation_all_comes_from_the_value() {
    let value = Some(r#"{"name": 7, "zone": true, "port": "-9223372036854775808"}"#);
    assert_eq!(convert(&["name"], None, value), r#"+["7","true",-9223372036854775808]"#);
    assert_eq!(convert(&[], Some("ignored"), value), r#"+["7","true",-9223372036854775808]"#);
}

#[test]
fn what_does_not_fit_is_named() {
    for (value, error) in [
        (r#"{"name": "b", "port": 1}"#, "column `name`: the record's key and its value differ"),
        (r#"{"port": null}"#, "column `port` is null or missing, and no --null vm.port=VALUE"),
        (r#"{"port": 1.5}"#, "column `port`: \"1.5\" is not an integer of 64 bits"),
        (r#"{"port": 9223372036854775808}"#, "column `port`: \"9223372036854775808\" is not an integer of 64 bits"),
        (&format!(r#"{{"port": 1, "zone": "{}"}}"#, "z".repeat(1 << 20)), "column `zone`: the symbols of a row"),
        ("[1]", "the value is not a JSON object"),
        ("", "the value is not a JSON object"),
    ] {
        let said = convert(&["name"], Some("a"), Some(value));
        assert!(said.starts_with(error), "{said}");
    }
    assert!(convert(&["name", "port"], Some("a"), None).contains("several columns must be a JSON object"));
    assert!(convert(&[], Some("a"), None).starts_with("a tombstone needs a key"));
}

#[test]
fn a_symbol_takes_any_value_as_its_text() {
    for text in ["12.5", "12.50", "-1e-7", "123456789012345678901234567890", "[1, 2]", r#"{"a":null}"#] {
        let value = format!(r#"{{"port": 1, "zone": {text} }}"#);
        assert_eq!(convert(&["name"], Some("a"), Some(&value)), format!("+{}", json!(["a", text, 1])));
    }
}

/// As Kafka Connect writes it, with a schema in which `zone` and `port` are decimals.
fn with_schema(payload: &Value) -> String {
    let decimal = |field, scale| json!({"field": field, "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": scale}});
    let row = json!([decimal("zone", "2"), decimal("port", "0")]);
    let fields = json!([{"field": "after", "fields": row}, decimal("zone", "2"), decimal("port", "0")]);
    json!({"schema": {"type": "struct", "fields": fields}, "payload": payload}).to_string()
}

#[test]
fn debeziums_events_are_read_with_or_without_schemas_and_keys() {
    let (a, b) = (json!({"name": "a", "port": 1}), json!({"name": "b", "port": 2}));
    let event = |op, before: &Value, after: &Value| json!({"op": op, "before": before, "after": after, "source": {}});
    for (key, value, change) in [
        (Some(json!({"name": "a"})), event("c", &Value::Null, &a), r#"+["a","none",1]"#),
        (None, event("r", &Value::Null, &a), r#"+["a","none",1]"#),
        (Some(json!("b")), event("u", &json!({"name": ""}), &b), r#"+["b","none",2]"#),
        (None, event("u", &a, &b), r#"-["a",null,null] +["b","none",2]"#),
        (None, event("u", &Value::Null, &b), r#"+["b","none",2]"#),
        (Some(json!({"name": "a"})), event("d", &Value::Null, &Value::Null), r#"-["a",null,null]"#),
        (None, json!({"op": "d", "before": a}), r#"-["a",null,null]"#),
        (Some(json!({"name": "a"})), Value::Null, r#"-["a",null,null]"#),
        (None, json!({"op": "t", "source": {}}), "truncate"),
        (Some(json!("a")), json!({"name": "a", "port": null, "__deleted": "true"}), r#"-["a",null,null]"#),
        (Some(json!("a")), json!({"name": "a", "port": 1, "__deleted": "false"}), r#"+["a","none",1]"#),
        (None, json!({"name": "a", "port": 1, "op": "d", "before": b}), r#"+["a","none",1]"#),
    ] {
        for write in [Value::to_string, with_schema] {
            assert_eq!(convert(&["name"], key.as_ref().map(write).as_deref(), Some(&write(&value))), change, "{value}");
        }
    }
    assert!(convert(&[], None, Some(&event("d", &a, &Value::Null).to_string())).contains("needs a key"));
}

#[test]
fn a_schema_shows_which_bytes_are_decimals() {
    for (bytes, text) in [("BOI=", "12.50"), ("+w==", "-0.05"), ("AA==", "0.00"), ("AIA=", "1.28")] {
        let row = json!({"name": "a", "zone": bytes, "port": "AQA="});
        for payload in [json!({"op": "c", "after": row}), row] {
            assert_eq!(convert(&["name"], None, Some(&with_schema(&payload))), format!(r#"+["a","{text}",256]"#));
        }
    }
    let schema =
        json!({"type": "struct", "fields": [{"field": "zone", "name": "io.debezium.data.VariableScaleDecimal"}]});
    let value = json!({"schema": schema, "payload": {"port": 1, "zone": {"scale": 3, "value": "BOI="}}});
    assert_eq!(convert(&["name"], Some("a"), Some(&value.to_string())), r#"+["a","1.250",1]"#);
}

#[test]
fn a_row_that_is_elsewhere_is_not_taken_for_nulls() {
    for (value, error) in [
        (r#"{"type": "insert", "data": {"port": 1}}"#, "has its columns within `data`"),
        (r#"{"type": "INSERT", "data": [{"port": 1}]}"#, "has its columns within `data`"),
        (r#"{"PORT": 1}"#, "has the field `PORT`, but the column is `port`"),
        (r#"{"op": "c", "source": {}, "after": "{}"}"#, "Debezium's record has no object in `after`"),
        ("\0\0\0\0\x07{}", "schema registry"),
    ] {
        let said = convert(&["name"], Some("a"), Some(value));
        assert!(said.contains(error), "{said}");
    }
}

#[test]
fn no_form_of_debeziums_placeholder_is_a_value() {
    let text = "__debezium_unavailable_value";
    let (base64, hex) = (BASE64_STANDARD.encode(text), String::from_iter(text.bytes().map(|it| format!("{it:02x}"))));
    let (map, uuid) = (json!({text: text}), "b68a35a7-17ad-35b3-af2a-ae46edb4545a");
    let forms = json!([text, base64, hex, [text], [base64], text.as_bytes(), [uuid], map, map.to_string()]);
    for form in forms.as_array().unwrap() {
        let row = json!({"port": 1, "zone": form});
        for value in [format!("{row:#}"), json!({"op": "u", "before": null, "after": row}).to_string()] {
            let said = convert(&["name"], Some("a"), Some(&value));
            assert!(said.starts_with("column `zone`: Debezium has left"), "{form}: {said}");
        }
    }
    for key in [text.into(), json!({"name": text}).to_string()] {
        assert!(convert(&["name"], Some(&key), None).contains("Debezium has left"), "{key}");
    }
    for value in [json!(format!("{text} is a placeholder")), json!([text, "b"]), json!(text.as_bytes()[1..]), json!([])]
    {
        let said = convert(&["name"], Some("a"), Some(&json!({"port": 1, "zone": value}).to_string()));
        assert!(said.starts_with('+'), "{value}: {said}");
    }
}
