package daemon

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameThatAnInventoryWouldIgnoreIsRefused(t *testing.T) {
	require.ErrorContains(t, (&Config{Name: "#17"}).validateValues(), "comment")
	require.NotContains(t, fmt.Sprint((&Config{Name: "rack#17"}).validateValues()), "comment")
}
