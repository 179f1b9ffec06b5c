package plugin

import (
	"bytes"
	"cmp"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/valyala/fastjson"

	"ringlet/internal/runtime/cni"
)

const (
	defaultRuntimeDirectory = "/run/ringlet"
	// maxConfigBytes allows a pod's 256 KiB of annotations, of which JSON may escape each byte as six.
	maxConfigBytes = 2 << 20
	// maxConfigValueCount limits the parser, which needs about 100 bytes for each value.
	maxConfigValueCount = 1 << 17
	byteOrderMark       = "\ufeff"
)

// settingFields are the fields that both plugins accept.
var settingFields = []string{"type", "runtimeDir", "ipFamilies", "staticAddresses", poolField, namespacePoolsField, agentField, "routes", "dns", "resolvConf"}

// locateSetting returns the path in the configuration of name, which is one of settingFields.
func (c *invocation) locateSetting(name string) []string {
	if c.settingsKey == "" {
		return []string{name}
	}
	return []string{c.settingsKey, name}
}

func (c *invocation) formatSetting(name string) string {
	return strings.Join(c.locateSetting(name), ".")
}

// loadConfig reads the fields that every command needs. The others are validated
// by the commands that use them, so that DEL succeeds after an ADD that they failed.
func (c *invocation) loadConfig(input io.Reader) (err error) {
	if c.config, err = parseConfig(input); err != nil {
		return err
	}
	version, err := getString(c.config, "cniVersion")
	if err != nil {
		return err
	}
	// The CNI library takes a configuration without a version for the oldest.
	if version = cmp.Or(version, supportedVersions[0]); !slices.Contains(supportedVersions, version) {
		return newError(codeIncompatibleVersion, "cniVersion is %q, expected one of %s", version, strings.Join(supportedVersions, ", "))
	}
	c.version = version
	if c.network, err = getString(c.config, "name"); err != nil {
		return err
	}
	if err := cni.ValidateName(c.network); err != nil {
		return newError(codeInvalidConfig, "network name: %v", err)
	}
	directory, err := getString(c.config, c.locateSetting("runtimeDir")...)
	if err != nil {
		return err
	}
	if c.runtimeDirectory = cmp.Or(directory, defaultRuntimeDirectory); !filepath.IsAbs(c.runtimeDirectory) {
		return newError(codeInvalidConfig, "%s is %q, expected an absolute path", c.formatSetting("runtimeDir"), directory)
	}
	return nil
}

func parseConfig(input io.Reader) (*fastjson.Value, error) {
	content, err := readText(input, "the network configuration")
	if err != nil {
		return nil, err
	}
	if countSeparators(content) > maxConfigValueCount {
		return nil, newError(codeInvalidConfig, "the network configuration exceeds %d JSON values", maxConfigValueCount)
	}
	// The parser alone accepts malformed numbers and escapes.
	config, err := fastjson.ParseBytes(content)
	if err == nil {
		err = fastjson.ValidateBytes(content)
	}
	if err == nil {
		_, err = config.Object()
	}
	if err != nil {
		return nil, newError(codeDecodingFailure, "the network configuration is not a JSON object: %.300v", err)
	}
	return config, nil
}

// countSeparators returns an upper bound of the number of values inside a JSON document.
func countSeparators(content []byte) int {
	count, isInString := 0, false
	for index := 0; index < len(content); index++ {
		switch character := content[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case !isInString && (character == ',' || character == '[' || character == '{'):
			count++
		}
	}
	return count
}

// readText returns up to maxConfigBytes of input, without a byte order mark.
func readText(input io.Reader, description string) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxConfigBytes+1))
	if err != nil {
		return nil, newError(codeIOFailure, "read %s: %v", description, err)
	}
	if len(content) > maxConfigBytes {
		return nil, newError(codeInvalidConfig, "%s exceeds %d bytes", description, maxConfigBytes)
	}
	return bytes.TrimPrefix(content, []byte(byteOrderMark)), nil
}

// rejectUnknownFields fails on a member of object that would otherwise be
// ignored, such as a misspelled name or the subnet of a host-local configuration.
func rejectUnknownFields(object *fastjson.Value, path string, known ...string) (err error) {
	object.GetObject().Visit(func(key []byte, value *fastjson.Value) {
		// The specification reserves the prefix for keys that runtimes add.
		if !bytes.HasPrefix(key, []byte("cni.dev/")) && !slices.ContainsFunc(known, func(name string) bool { return strings.EqualFold(name, string(key)) }) {
			err = newError(codeUnsupportedField, "unsupported field %q: %.100s in %s, expected one of %s", key, value.MarshalTo(nil), path, strings.Join(known, ", "))
		}
	})
	return err
}
