use std::io::{self, Read};

use cutwater_rows::Type::{self, Number, Symbol};

use crate::{Column, Delimiter, Header, RowReader, Syntax, decoded};

const CSV: Syntax = Syntax::Csv(Delimiter::Usually(b','));
const FACTS: Syntax = Syntax::Facts("\t");
const OPEN: &[(&str, Type)] = &[("vm", Symbol), ("port", Number)];
const OWNER: &[(&str, Type)] = &[("name", Symbol), ("team_id", Symbol)];
const BLOCKED: &[(&str, Type)] = &[("vm", Symbol)];

/// The rows, as `a|1 b|2`, and then the error or the warning. A column `zone` has a default.
fn read_as(columns: &[(&str, Type)], syntax: Syntax, header: Header, file: impl AsRef<[u8]>) -> String {
    let default = |name| (name == "zone").then(|| "none".into());
    let columns = Vec::from_iter(columns.iter().map(|&(name, kind)| Column { name, kind, default: default(name) }));
    let (mut reader, mut rows) = (RowReader::new(file.as_ref(), &columns, syntax, header), Vec::new());
    loop {
        match reader.next_row() {
            Ok(Some(values)) => rows.push(Vec::from_iter(values.iter().map(ToString::to_string)).join("|")),
            Ok(None) => break,
            Err(error) => return format!("error: {error}"),
        }
    }
    rows.extend(reader.warning().map(|warning| format!("warning: {warning}")));
    rows.join(" ")
}

fn read(columns: &[(&str, Type)], syntax: Syntax, file: impl AsRef<[u8]>) -> String {
    read_as(columns, syntax, Header::Unknown, file)
}

#[track_caller]
fn assert_begins(said: String, expected: &str) {
    assert!(said.starts_with(expected), "{said}");
}

fn utf_16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(bytes).collect()
}

#[test]
fn a_file_may_lack_a_last_column_that_has_a_default() {
    let zoned = &[("vm", Symbol), ("port", Number), ("zone", Symbol)];
    assert_eq!(read(zoned, FACTS, "a\t1\nb\t2\teu\nc\t3\t\nd\t4\n"), "a|1|none b|2|eu c|3| d|4|none");
    for file in ["a,1\n", "a;1\n", "port,vm\n1,a\n", "zone,port,vm\nnone,1,a\n"] {
        assert_eq!(read(zoned, CSV, file), "a|1|none", "{file}");
    }
    assert_begins(
        read(zoned, CSV, "vm,port,note\na,1,old\n"),
        "a|1|none warning: line 1: this header has no column `zone`",
    );
    assert_eq!(read_as(zoned, CSV, Header::Present, "vm,port,note\na,1,old\n"), "a|1|none");
    assert_begins(read_as(zoned, CSV, Header::Present, "vm,port,zoen\na,1,eu\n"), "error: line 1: this header has");
    for name in ["zoen", "Zones"] {
        let said = read(zoned, CSV, format!("vm,port,{name}\na,1,eu\n"));
        assert_begins(said, &format!("error: line 1: this header has {name:?}, and no column `zone`"));
    }
    assert_begins(read(zoned, CSV, "a,1,eu\nb,2\n"), "error: line 2: expected 3 columns, found 2");
    assert_begins(read(zoned, CSV, "a,1\nb,2,eu\n"), "error: line 2: expected 2 columns, found 3");
    assert_begins(read(zoned, FACTS, "a\n"), "error: line 1: expected 2 columns, found 1");
}

#[test]
fn every_encoding_and_end_of_line_gives_the_same_rows() {
    for (syntax, clean) in [(CSV, "vm,port\nwëb,443\ndb,5432\n"), (FACTS, "wëb\t443\ndb\t5432\n")] {
        for text in ["\n", "\r\n", "\r", "\n\n", "\r\n  \r\n"].map(|end| clean.replace('\n', end)) {
            let marked = format!("\u{feff}{text}").into_bytes();
            for file in
                [text.trim_end().into(), marked, utf_16(&text, u16::to_le_bytes), utf_16(&text, u16::to_be_bytes)]
            {
                assert_eq!(read(OPEN, syntax, &file), "wëb|443 db|5432", "{file:?}");
            }
        }
    }
    assert_begins(read(OPEN, CSV, b"a,1\nw\xebb,2\n"), "error: line 2: this is not UTF-8");
}

#[test]
fn a_table_as_spreadsheets_save_it_gives_the_same_rows() {
    for file in [
        "Team ID,Name\nshop,web\n",
        "NAME;note;team-id\nweb;a, b;shop\n",
        "name\tteam_id\nweb\tshop\n",
        "name|team_id\nweb|shop\n",
        "sep=;\nname;team_id\nweb;shop\n",
        "\n\nname , team_id \n web , shop\u{a0}\n",
        "\"name\"; \"team_id\"\n\"web\" ; \"shop\"",
        "name,team_id,\nweb,shop,\n,,\n , ,\n",
        ",name,team_id\n0,web,shop\n",
    ] {
        assert_eq!(read(OWNER, CSV, file), "web|shop", "{file:?}");
    }
    assert_eq!(read(OPEN, CSV, "web;1\ndb;2;\n"), "web|1 db|2");
    assert_eq!(read(BLOCKED, CSV, "vm;reason\ndb;old\n"), "db");
}

#[test]
fn quotes_keep_every_character() {
    assert_eq!(
        read(OPEN, CSV, "\"a,\r\n\n\"\"b\",22\r\n\" \",-1\n\"\",2\n5\" disk,\"3\""),
        "a,\r\n\n\"b|22  |-1 |2 5\" disk|3"
    );
    assert_eq!(read(OWNER, CSV, "name,team_id\n\"\",\"\"\n"), "|");
    let long = "é\"".repeat(100_000);
    assert_eq!(read(OPEN, CSV, format!("\"{}\",1\n", long.replace('"', "\"\""))), format!("{long}|1"));
    assert_eq!(read(OPEN, FACTS, "\"a,b \t22\n\t1\n"), "\"a,b |22 |1");
}

#[test]
fn a_stray_quote_swallows_no_lines() {
    assert_begins(read(OPEN, CSV, "port,vm\n1,\"a\n2,b\n"), "error: line 2: a quoted value is never closed");
    assert_begins(read(OPEN, CSV, "port,vm\n1,\"a\"\""), "error: line 2: a quoted value is never closed");
    for bad in ["\"a\n2,\"b\"", "\"a\n\"b", "\"a\n\"b\"c\"", "\"a\n\" \""] {
        let expected = "error: line 2: a quoted value has text after its end, on line 3";
        assert_begins(read(OPEN, CSV, format!("port,vm\n1,{bad}\n")), expected);
    }
}

#[test]
fn an_error_names_the_line_that_an_editor_shows() {
    for end in ["\n", "\r\n", "\r"] {
        let file = "vm,port\n\"a\nb\",22\n\n\nc,ssh\n".replace('\n', end);
        assert_eq!(read(OPEN, CSV, file), r#"error: line 6: column `port`: "ssh" is not an integer of 64 bits"#);
    }
    assert_begins(read(OPEN, CSV, "vm,port\na,1,000\n"), "error: line 2: expected 2 columns, found 3");
    assert_begins(read(OPEN, FACTS, "a\t1\nb,2\n"), "error: line 2: expected 2 columns, found 1; facts have tabs");
}

#[test]
fn a_first_line_that_may_be_a_header_or_a_row_is_never_taken_in_silence() {
    let partial = "name,group\nweb,shop\n";
    assert_begins(read(OWNER, CSV, partial), "error: line 1: this looks like a header, but has no column `team_id`");
    assert_eq!(read_as(OWNER, CSV, Header::Present, partial), "web|shop");
    assert_eq!(read_as(OWNER, CSV, Header::Absent, partial), "name|group web|shop");
    assert_begins(read_as(OWNER, CSV, Header::Present, "group,name\n"), "error: line 1: this looks like a header");
    assert_begins(read(OWNER, CSV, "name,team_id,name\n"), "error: line 1: two columns are named `name`");

    assert_begins(read(OWNER, CSV, "host,group\n"), "host|group warning: line 1: this names no column");
    assert!(read(OPEN, CSV, "host,service\n").ends_with("if it is a header, give --header"));
    assert_begins(read(OWNER, FACTS, "name\tteam_id\n"), "name|team_id warning: line 1: this looks like a header");
    assert_eq!(read_as(OWNER, FACTS, Header::Present, "team_id\tname\nshop\tweb\n"), "web|shop");
    assert_eq!(read_as(OWNER, FACTS, Header::Ignored, "team_id\tname\nweb\tshop\n"), "web|shop");
}

#[test]
fn columns_whose_names_differ_only_in_case_are_told_apart() {
    let columns = &[("a", Symbol), ("A", Symbol)];
    assert_eq!(read(columns, CSV, "A,a\n1,2\n"), "2|1");
    assert_begins(read(columns, CSV, "A,b\n1,2\n"), "error: line 1: this looks like a header, but has no column `a`");
}

#[test]
fn a_title_or_a_second_header_is_refused() {
    for file in ["Report,\n\nname,team_id\n", "name,team_id\nweb,shop\nname,team_id\n"] {
        assert_begins(read(OWNER, CSV, file), "error: line 3: this looks like a header, but is not the first line");
    }
    assert!(read(OWNER, CSV, "Report\n\nname,team_id\n").contains("If this line is a title, remove it"));
    assert_begins(read_as(BLOCKED, CSV, Header::Present, "vm\nVM\n"), "VM warning: line 2: this looks like a second");
    assert_eq!(read_as(BLOCKED, CSV, Header::Present, "vm\n\"VM\"\n"), "VM");
}

#[test]
fn the_line_under_the_header_of_a_printed_table_is_refused() {
    for (columns, file) in [
        (OWNER, "| name | team_id |\n|:---|---|\n| web | shop |\n"),
        (OWNER, "name,team_id\n----,-------\nweb,shop\n"),
        (BLOCKED, " vm \n----\n db\n(1 row)\n"),
    ] {
        assert_begins(read(columns, CSV, file), "error: line 2: this only underlines the header");
    }
    assert_eq!(read(BLOCKED, CSV, "vm\n\"--\"\n---\n"), "-- ---");
}

#[test]
fn the_byte_order_mark_of_a_second_file_gets_into_no_row() {
    for (syntax, file) in [(CSV, "\u{feff}name,team_id\nweb,shop\n"), (FACTS, "\u{feff}web\tshop\ndb\tdata\n")] {
        assert_begins(read(OWNER, syntax, file.repeat(2)), "error: line 3: this begins with a byte order mark");
    }
}

#[test]
fn an_empty_last_value_does_not_hide_that_another_was_split() {
    assert_begins(read(OWNER, CSV, "name,team_id\nDoe, Jo,\n"), "error: line 2: expected 2 columns, found 3");
    assert_begins(read(OPEN, CSV, "vm,port,note\na,1,000,\n"), "error: line 2: expected 3 columns, found 4");
    assert_eq!(read_as(OWNER, CSV, Header::Absent, "web,shop,\ndb,data,\n"), "web|shop db|data");
}

#[test]
fn a_file_of_another_form_is_refused() {
    for file in ["[\n \"a\"\n]\n", "{ \"vm\": \"a\" }\n", "[]\n", "[[\"a\"]]"] {
        assert_begins(read(BLOCKED, CSV, file), "error: line 1: this looks like JSON");
    }
    assert_begins(read(BLOCKED, CSV, "<!DOCTYPE html>\n"), "error: line 1: this looks like HTML");
    assert_eq!(read(OPEN, CSV, "[::1],22\n"), "[::1]|22");
    for (columns, file) in [(BLOCKED, "db;old\n"), (BLOCKED, "db\told\n"), (OWNER, "a;1,5\n")] {
        assert!(read(columns, CSV, file).ends_with("say which with --delimiter"), "{file}");
    }
    assert_eq!(read_as(BLOCKED, Syntax::Csv(Delimiter::Given(b',')), Header::Absent, "db;old\n"), "db;old");
}

#[test]
fn no_flag_lets_what_is_no_row_pass_in_silence() {
    for header in [Header::Unknown, Header::Present, Header::Absent] {
        for other in ["<html>\nsorry\n", "<h1>Sorry</h1>\nlater\n", "{\n\"error\"\n}\n", "{\"error\": 5}\n"] {
            for before in ["", "vm\na\n"] {
                let said = read_as(BLOCKED, CSV, header, format!("{before}{other}"));
                assert!(said.contains("and not CSV"), "{header:?}: {said}");
            }
        }
    }
    for (syntax, page) in [(CSV, "vm\na\n"), (CSV, "\"host\"\n\"a\"\n"), (FACTS, "host\na\n")] {
        assert_begins(read_as(BLOCKED, syntax, Header::Present, page.repeat(2)), "error: line 3: this repeats");
    }
    assert_begins(read_as(BLOCKED, CSV, Header::Present, "Report\nvm\na\n"), "vm a warning: line 2");
    let rows = "vm\n\"vm\"\n\"<html>\"\n<none>\n{}\n[::1]\n";
    assert_eq!(read_as(BLOCKED, CSV, Header::Present, rows), "vm <html> <none> {} [::1]");
}

#[test]
fn a_last_line_that_counts_the_others_is_in_doubt_in_any_language() {
    for footer in ["2 rows selected.", "(2개 행)", "  2 record(s) selected.", "(2 wiersze)"] {
        assert!(read(BLOCKED, CSV, format!("vm\na\nb\n\n{footer}\n\n")).contains("warning: line 5"), "{footer}");
    }
    for rows in ["2", "2nd floor", "3 cores", "2 cores\nc", "\"2 cores\""] {
        assert!(!read(BLOCKED, CSV, format!("vm\na\nb\n{rows}\n")).contains("line"), "{rows}");
    }
}

#[test]
fn a_bar_is_in_doubt_where_it_could_separate_the_columns() {
    let read = |columns, file| read_as(columns, CSV, Header::Absent, file);
    assert_begins(read(OWNER, "a|Doe, Jo\n"), "a|Doe|Jo warning: line 1: its columns may be separated");
    assert_eq!(read(OWNER, "a,\"id|7\"\n"), "a|id|7");
    assert_eq!(read(OPEN, "id|7,22\n"), "id|7|22");
    assert_eq!(read(BLOCKED, "id|7\n"), "id|7");
}

#[test]
fn a_blank_line_of_facts_is_a_row_only_where_it_can_be_one() {
    assert_begins(read(BLOCKED, FACTS, "a\n\n"), "a  warning: line 2: this is blank");
    assert_eq!(read(OWNER, FACTS, "a\tb\n\n"), "a|b");
    assert_eq!(read(OPEN, FACTS, "a\t1\n\t\n"), "a|1");
    assert_eq!(read(&[], FACTS, "()\n\n()\n"), " ");
}

#[test]
fn a_malformed_character_is_refused_on_its_own_line() {
    let lone_surrogate = [0x00, 0xd8];
    for (before, after) in [("a\nb", "c\nd\n"), ("a\r", "\nd\n"), ("a\n", "")] {
        let file =
            [&utf_16(before, u16::to_le_bytes), &lone_surrogate[..], &utf_16(after, u16::to_le_bytes)[2..]].concat();
        let columns = [Column { name: "vm", kind: Symbol, default: None }];
        let mut reader = RowReader::new(&file[..], &columns, FACTS, Header::Unknown);
        assert_eq!(reader.next_row().unwrap().unwrap()[0], "a".into());
        assert_begins(reader.next_row().unwrap_err().to_string(), "line 2: this is not UTF-8, or UTF-16");
        assert_eq!(reader.next_row().unwrap().is_some(), !after.is_empty());
    }
    assert_begins(read(BLOCKED, FACTS, &utf_16("a\nb", u16::to_be_bytes)[..7]), "error: line 2: this is not UTF-8");
    assert_eq!(read(BLOCKED, FACTS, utf_16("\u{fffd}\u{1f600}", u16::to_le_bytes)), "\u{fffd}\u{1f600}");
}

#[test]
fn a_pipe_may_give_a_character_in_pieces() {
    for file in ["\u{feff}wëb\n\u{1f600}\n".into(), utf_16("wëb\n\u{1f600}\n", u16::to_le_bytes)] {
        let trickle =
            file.chunks(1).fold(Box::new(io::empty()) as Box<dyn Read>, |all, byte| Box::new(all.chain(byte)));
        assert_eq!(io::read_to_string(decoded(trickle)).unwrap(), "wëb\n\u{1f600}\n");
    }
}

#[test]
fn what_tools_leave_around_the_values_gets_into_no_row() {
    for syntax in [CSV, FACTS] {
        for bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            assert_begins(read(BLOCKED, syntax, &utf_16("a\nb\n", bytes)[2..]), "error: line 1: this has a NUL");
        }
        assert_begins(read(BLOCKED, syntax, "a\n\0\0\0"), "error: line 2: this has a NUL");
        assert_begins(read(BLOCKED, syntax, "a\r\nb\x1a"), "error: line 2: this has a Ctrl-Z");
        for footer in ["(2 rows)", "(3 rows affected)", "(2 Zeilen)"] {
            assert_begins(read(BLOCKED, syntax, format!("vm\na\nb\n{footer}\n")), "error: line 4: this only counts");
        }
    }
    assert_eq!(read(BLOCKED, CSV, "vm\n(0 cores)\n\"(1 row)\"\n"), "(0 cores) (1 row)");
    assert_begins(read(OWNER, CSV, "name\tteam_id\n\"a\"\t\\N\n"), r"error: line 2: column `team_id`: \N stands for");
    assert_eq!(read(OWNER, CSV, "name,team_id,note\na,\"\\N\",\\N\n"), r"a|\N");
    assert_eq!(read(OWNER, FACTS, "a\t\\N\n"), r"a|\N");
}
