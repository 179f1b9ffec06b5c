package hostid

import (
	"strings"
	"unicode"
)

// NormalizeMachineID returns one value for all machine IDs that an entry of a fence hook's list can match.
// It ignores letter case, and replaces each ASCII character that the key of a Kubernetes ConfigMap cannot hold.
func NormalizeMachineID(machineID string) string {
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII || unicode.IsLetter(character) || unicode.IsDigit(character) || character == '.' || character == '-' {
			return unicode.ToLower(character)
		}
		return '_'
	}, strings.TrimSpace(machineID))
}
