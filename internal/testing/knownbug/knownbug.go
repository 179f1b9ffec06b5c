// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import (
	"strings"
	"testing"
)

// ExpectFailure fails the test unless violation, the result of checking the correct behaviour, is an
// error whose message contains expectedMessage. A test reports the failure of its set-up through t, so
// that it never counts as the bug.
func ExpectFailure(t testing.TB, bugID string, violation error, expectedMessage ...string) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not occur: if it is fixed, assert the correct behaviour and remove it from the manual", bugID)
	}
	for _, message := range expectedMessage {
		if !strings.Contains(violation.Error(), message) {
			t.Fatalf("known bug %s fails with %q, but the error is: %v", bugID, message, violation)
		}
	}
	t.Logf("expected failure, known bug %s: %v", bugID, violation)
}
