// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import "testing"

// ExpectFailure fails the test unless violation, the result of checking the correct behaviour, is an error.
// A test reports the failure of its set-up through t, so that it never counts as the bug.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not occur: if it is fixed, assert the correct behaviour and remove it from the README's known issues", bugID)
	}
	t.Logf("expected failure, known bug %s: %v", bugID, violation)
}
