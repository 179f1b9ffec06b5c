package plugin

import (
	"strconv"
	"strings"

	"github.com/valyala/fastjson"
)

// getField returns the value of the expected type at path, or nil if it is
// absent or null. Keys match in any letter case, as they do in the main plugins.
func getField(value *fastjson.Value, expected fastjson.Type, path ...string) (*fastjson.Value, error) {
	for _, key := range path {
		if value != nil && value.Type() != fastjson.TypeObject {
			return nil, newError(codeInvalidConfig, "%s: the parent of %q has type %s, expected object", strings.Join(path, "."), key, value.Type())
		}
		if value = findMember(value, key); value != nil && value.Type() == fastjson.TypeNull {
			value = nil
		}
	}
	if value != nil && value.Type() != expected {
		return nil, newError(codeInvalidConfig, "%s has type %s, expected %s", strings.Join(path, "."), value.Type(), expected)
	}
	return value, nil
}

func findMember(object *fastjson.Value, name string) (member *fastjson.Value) {
	object.GetObject().Visit(func(key []byte, value *fastjson.Value) {
		if strings.EqualFold(string(key), name) {
			member = value
		}
	})
	return member
}

func getString(value *fastjson.Value, path ...string) (string, error) {
	field, err := getField(value, fastjson.TypeString, path...)
	return string(field.GetStringBytes()), err
}

func getArray(value *fastjson.Value, path ...string) ([]*fastjson.Value, error) {
	field, err := getField(value, fastjson.TypeArray, path...)
	return field.GetArray(), err
}

func getStrings(value *fastjson.Value, path ...string) ([]string, error) {
	elements, err := getArray(value, path...)
	texts := make([]string, len(elements))
	for index, element := range elements {
		if element.Type() != fastjson.TypeString {
			return nil, newError(codeInvalidConfig, "%s[%d] has type %s, expected string", strings.Join(path, "."), index, element.Type())
		}
		texts[index] = string(element.GetStringBytes())
	}
	return texts, err
}

// encodeString replaces unprintable characters with spaces, because fastjson
// escapes them in Go's syntax, which is not valid JSON.
func (c *invocation) encodeString(text string) *fastjson.Value {
	return c.arena.NewString(strings.Map(func(character rune) rune {
		if strconv.IsPrint(character) {
			return character
		}
		return ' '
	}, text))
}

func (c *invocation) encodeStrings(texts []string) *fastjson.Value {
	array := c.arena.NewArray()
	for index, text := range texts {
		array.SetArrayItem(index, c.encodeString(text))
	}
	return array
}

// appendElements extends the array at key of object. It creates no empty array.
func (c *invocation) appendElements(object *fastjson.Value, key string, elements ...*fastjson.Value) {
	for _, element := range elements {
		if !object.Exists(key) {
			object.Set(key, c.arena.NewArray())
		}
		object.Get(key).SetArrayItem(len(object.GetArray(key)), element)
	}
}
