package hostid

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseInvertsString(t *testing.T) {
	expected := ID{Domain: 0xab, Epoch: 17, Node: 0xfedc}
	actual, err := Parse(" " + strings.ToUpper(expected.String()) + "\r\n")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestParseRejectsHostNames(t *testing.T) {
	for _, name := range []string{"", "a-001", "a-1-f", "000000ab-x-000000000000fedc"} {
		_, err := Parse(name)
		require.Error(t, err, name)
	}
}
