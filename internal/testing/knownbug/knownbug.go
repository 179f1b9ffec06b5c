// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import (
	"strings"
	"testing"
)

// ExpectFailure fails the test unless violation, the result of checking the correct behaviour, is an
// error whose message contains expectedMessage, which must not be empty. A test reports the failure of
// its set-up through t, so that it never counts as the bug.
func ExpectFailure(t testing.TB, bugID string, violation error, expectedMessage string) {
	t.Helper()
	switch {
	case strings.TrimSpace(expectedMessage) == "":
		t.Fatalf("expectedMessage of known bug %s is empty: pass a substring that is specific to its error", bugID)
	case violation == nil:
		t.Fatalf("known bug %s did not occur: if it is fixed, assert the correct behaviour and remove it from the manual", bugID)
	case !strings.Contains(violation.Error(), expectedMessage):
		t.Fatalf("known bug %s fails with %q, but the error is: %v", bugID, expectedMessage, violation)
	default:
		t.Logf("expected failure, known bug %s: %v", bugID, violation)
	}
}
