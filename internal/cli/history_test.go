package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestParseTimeReadsRFC3339AndLocalTimes(t *testing.T) {
	location, expected := time.FixedZone("", 2*3600), time.Date(2027, 1, 5, 7, 14, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-05T07:14:00Z", "2027-01-05t07:14:00.000z", "2027-01-05T08:14+01:00", "2027-01-05 08:14:00+01:00",
		"2027-01-05 09:14", " 2027-01-05T09:14:00\n", "2027-01-05 09:14:00.000",
		"2027-01-05 07:14 UTC", "2027-01-05T08:14:00+0100", "2027-01-05 08:14:00 +0100", "2027-01-05 08:14:00 +01:00",
		"2027-01-05 08:14:00.000000000 +0100 CET", "2027-01-05 07:14:00 +0000 UTC",
	} {
		parsed, err := parseTime(text, location)
		require.NoError(t, err)
		require.True(t, expected.Equal(parsed), "%q is %s", text, parsed)
	}
	for _, text := range []string{"", "2027-01-05", "09:14", "05/01/2027 09:14", "0001-01-01T00:00:00Z", "2027-01-05 09:14 CST"} {
		_, err := parseTime(text, location)
		require.ErrorContains(t, err, "is not a time such as", text)
	}
}

func TestPrintHistorySeparatesItsNoteWithABlankLine(t *testing.T) {
	for expected, history := range map[string]api.History{
		"A search by name":            {},
		"The history of this address": {RecordedSince: time.Unix(1, 0)},
	} {
		var output strings.Builder
		app := &application{output: &output}
		require.NoError(t, app.printResult(history, func(text *printer) {
			printHistory(text, api.HistoryRequest{Name: "web"}, history)
		}))
		require.Contains(t, output.String(), "No allocation is recorded.\n\n"+expected)
	}
}

func FuzzParseTime(f *testing.F) {
	f.Add("2027-01-05 09:14")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseTime(text, time.UTC); err == nil {
			require.False(t, parsed.IsZero())
		}
	})
}

func TestHistoryRetentionAcceptsDays(t *testing.T) {
	flag := (&application{}).newDaemonCommand().Flag("history-retention")
	for text, expected := range map[string]time.Duration{"90d": 90 * 24 * time.Hour, "12h": 12 * time.Hour, "0": 0} {
		require.NoError(t, flag.Value.Set(text))
		require.Equal(t, expected.String(), flag.Value.String())
	}
	for _, text := range []string{"30", "d", "-1d", "1.5d", "30 days", "4000000000d"} {
		require.Error(t, flag.Value.Set(text), text)
	}
}
