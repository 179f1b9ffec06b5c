package messaging

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two protocols with one kind would silently replace each other's handler.
func TestKindsAreDistinct(t *testing.T) {
	source, err := os.ReadFile("kinds.go")
	require.NoError(t, err)
	names := map[string]string{}
	for _, match := range regexp.MustCompile(`(\w+) +Kind = (\w+)`).FindAllStringSubmatch(string(source), -1) {
		require.Empty(t, names[match[2]], "%s has the value of another kind", match[1])
		names[match[2]] = match[1]
	}
	require.Equal(t, "KindPoll", names["0x22"])
}
