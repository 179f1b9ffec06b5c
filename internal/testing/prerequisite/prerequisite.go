// Package prerequisite handles tests that need a program or a privilege.
package prerequisite

import (
	"os"
	"testing"
)

// ReportMissing skips the test, or fails it in CI, which skips nothing.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
