// Package prerequisite handles tests that need a program or a privilege.
package prerequisite

import (
	"os"
	"os/exec"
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

// RequirePrograms calls ReportMissing unless each of programs is on PATH.
func RequirePrograms(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			ReportMissing(t, "this test requires the program %s", program)
		}
	}
}

// RequireRoot calls ReportMissing unless the test can create network and mount namespaces.
func RequireRoot(t testing.TB) {
	t.Helper()
	RequirePrograms(t, "unshare", "nsenter", "ip")
	if exec.Command("unshare", "--net", "--mount", "true").Run() != nil {
		ReportMissing(t, "this test requires root, to create namespaces")
	}
}
