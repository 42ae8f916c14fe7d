package cutwater

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"unicode/utf8"
)

// encode refuses what encoding/json would write as something else: a string that is no UTF-8, and bytes.
func encode(document any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	// This comes first, as it refuses cycles.
	if err := encoder.Encode(document); err != nil {
		return nil, fmt.Errorf("cutwater: %w", err)
	}
	return text.Bytes(), checkText(reflect.ValueOf(document))
}

func checkText(value reflect.Value) (err error) {
	if !value.IsValid() || implements[json.Marshaler](value) {
		return nil
	}
	if implements[encoding.TextMarshaler](value) && value.CanInterface() {
		return checkMarshaled(value)
	}
	switch value.Kind() {
	case reflect.String:
		return checkString(value.String())
	case reflect.Interface, reflect.Pointer:
		return checkText(value.Elem())
	case reflect.Slice, reflect.Array:
		if isBase64(value.Type()) {
			return fmt.Errorf("cutwater: %.64q would be written in base 64; make it a string", value.Bytes())
		}
		for index := 0; index < value.Len() && err == nil; index++ {
			err = checkText(value.Index(index))
		}
	case reflect.Map:
		for members := value.MapRange(); err == nil && members.Next(); {
			if err = checkName(members.Key()); err == nil {
				err = checkText(members.Value())
			}
		}
	case reflect.Struct:
		for index := 0; index < value.NumField() && err == nil; index++ {
			if field := value.Type().Field(index); (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" {
				err = checkText(value.Field(index))
			}
		}
	}
	return err
}

// checkName checks a map's key. There encoding/json takes a string as it is, whatever methods it has.
func checkName(key reflect.Value) error {
	if key.Kind() == reflect.String {
		return checkString(key.String())
	}
	if !key.CanInterface() {
		return nil
	}
	return checkMarshaled(key)
}

// checkMarshaled checks the text that a value gives for itself, if it gives one.
func checkMarshaled(value reflect.Value) error {
	if kind := value.Kind(); kind == reflect.Pointer || kind == reflect.Interface {
		if value.IsNil() {
			return nil
		}
	} else if value.CanAddr() {
		value = value.Addr()
	}
	marshaler, isOne := value.Interface().(encoding.TextMarshaler)
	if !isOne {
		return nil
	}
	text, err := marshaler.MarshalText()
	if err != nil {
		return fmt.Errorf("cutwater: %w", err)
	}
	return checkString(string(text))
}

func checkString(text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("cutwater: a string must be UTF-8, unlike %.64q", text)
	}
	return nil
}

// implements says whether encoding/json finds the methods of T on a value.
func implements[T any](value reflect.Value) bool {
	methods := reflect.TypeFor[T]()
	return value.Type().Implements(methods) || value.CanAddr() && value.Addr().Type().Implements(methods)
}

// isBase64 says whether a type is a slice of bytes, by any name, that do not encode themselves.
func isBase64(list reflect.Type) bool {
	element := reflect.New(list.Elem()).Elem()
	return list.Kind() == reflect.Slice && element.Kind() == reflect.Uint8 &&
		!implements[json.Marshaler](element) && !implements[encoding.TextMarshaler](element)
}
