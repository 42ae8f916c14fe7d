"""Values that a source may write, and that a parser may take for something else."""

SPECIAL = "$serde_json::private::RawValue"
TEXT = f'\0\r\n\x0b\x1c\x85\u2028\u2029\ufeff\uffff😀\\"data: 12345678901234567890 {SPECIAL}'
METAS: list[dict[str, object]] = [
    {"labels": {"a": 1, SPECIAL: 1}},
    {"labels": {"a": 1, SPECIAL: "[" * 126 + "]" * 126}},
    {"list": [{"$serde_json::private::Number": "x"}], SPECIAL: 1},
    {"__proto__": {"toJSON": 1}, "changes": None, TEXT: TEXT, "large": 1e300},
]
