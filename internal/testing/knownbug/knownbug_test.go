package knownbug

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureRecorder stores the message of Fatalf instead of failing the test.
type failureRecorder struct {
	testing.TB
	message string
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
}

func TestOnlyAnErrorWithTheExpectedMessageCountsAsTheBug(t *testing.T) {
	getFailure := func(violation error, expectedMessage string) string {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", violation, expectedMessage)
		return recorder.message
	}
	violation := errors.New("offset 7 was allocated twice")
	require.Empty(t, getFailure(violation, "allocated twice"))
	require.Contains(t, getFailure(violation, "timed out"), "but the error is")
	require.Contains(t, getFailure(nil, "allocated twice"), "did not occur")
	require.Contains(t, getFailure(violation, ""), "is empty")
	require.Contains(t, getFailure(violation, " "), "is empty")
}
