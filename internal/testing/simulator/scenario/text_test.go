package scenario

import (
	"embed"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// scenarioFiles are embedded because the mutation runs start the test executable in another directory.
//
//go:embed testdata
var scenarioFiles embed.FS

// TestText runs each file of testdata, and then requires that every unused address can be allocated.
//
// A line is a comment after "#", or a command that must succeed, or after "!"
// must fail. The first command is "sites A B", with the sizes of sites "a" and
// "b". As with a transferDriver, space then moves only by command. A host is
// named as in a trace, such as a-3, and a list of hosts has commas.
func TestText(t *testing.T) {
	paths, err := fs.Glob(scenarioFiles, "testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			content, err := scenarioFiles.ReadFile(path)
			require.NoError(t, err)
			runScript(t, simulator.Options{}, func(s *script) {
				current := &interpreter{transferDriver: &transferDriver{script: s}}
				for index, line := range strings.Split(string(content), "\n") {
					command, _, _ := strings.Cut(line, "#")
					command, isNegated := strings.CutPrefix(command, "!")
					if words := strings.Fields(command); len(words) > 0 {
						// The run continues, so that a removed rule still shows as a violation.
						assert.True(t, current.runCommand(words) != isNegated, "%s:%d: %s", path, index+1, line)
					}
				}
				s.requireRecovery()
			})
		})
	}
}

type interpreter struct {
	*transferDriver
	// span is what the commands transfer and inspect. The first transfer selects it from the donor's space.
	span block.Span
}

var hostActions = map[string]func(*host){
	"start": (*host).Start, "crash": (*host).Crash, "reboot": (*host).Reboot, "cut-power": (*host).CutPower,
	"destroy": (*host).Destroy, "exclude-from-ledger": (*host).ExcludeFromLedger,
}

// runCommand reports whether the command in words succeeded.
func (i *interpreter) runCommand(words []string) bool {
	getHosts := func(index int) []*host { return i.parseHosts(words[index]) }
	getHost := func(index int) *host { return getHosts(index)[0] }
	getNumber := func(index int) int {
		number, err := strconv.Atoi(words[index])
		i.NoError(err)
		return number
	}
	switch words[0] {
	case "sites":
		i.bootstrapSites(getNumber(1), getNumber(2))
	case "join": // SITE COUNT
		i.AddHosts(words[1], getNumber(2))
	case "run": // [DURATION]
		duration, err := time.ParseDuration(append(words, settleTime.String())[1])
		i.NoError(err)
		i.RunFor(duration)
	case "wait": // COMMAND...
		i.waitUntil(strings.Join(words[1:], " "), func() bool { return i.runCommand(words[1:]) })

	case "isolate": // HOSTS
		i.Isolate(getHosts(1)...)
	case "separate": // HOSTS...
		var groups [][]*host
		for _, list := range words[1:] {
			groups = append(groups, i.parseHosts(list))
		}
		i.separateGroups(groups...)
	case "heal":
		i.Heal()
	case "drop": // MESSAGE_TYPE
		i.shouldDrop = func(message *simulator.Message) bool { return message.Type == words[1] }
	case "drop-from": // HOST
		i.dropMessagesFrom(getHost(1))
	case "drop-nothing":
		i.shouldDrop = nil
	case "stall-round": // HOST, whose epoch the round would replace
		i.stallRoundAfter(getEpochNumber(getHost(1)))
	case "resume-rounds":
		i.resumeRounds()

	case "transfer": // DONOR RECIPIENT
		if i.span.Count() == 0 {
			i.span = selectSpan(getHost(1), 0)
		}
		return i.transferSpan(getHost(1), getHost(2), i.span)
	case "grant-and-destroy": // DONOR RECIPIENT
		return i.grantAndDestroy(getHost(1), getHost(2))
	case "hide-export": // CARRIER RECIPIENT
		i.span = i.hideExport(getHost(1), getHost(2))
	case "claim": // HOST
		return getHost(1).Claim(i.span.First).Wait().Err == nil
	case "allocate": // HOST COUNT
		return getHost(1).AllocateMany(getNumber(2)) == getNumber(2)
	case "declare": // OPERATOR HOST, without waiting for the reply
		getHost(1).Reclaim(true, getHost(2).ID())
	case "destroy-and-reclaim": // OPERATOR HOST
		i.reclaimHost(getHost(1), getHost(2))
	case "recover": // OPERATOR
		return getHost(1).Recover().Wait().Err == nil
	case "wait-for-takeover": // OBSERVER HOST
		i.waitForTakeover(getHost(1), getHost(2).ID())

	case "is-serving": // HOST
		return getHost(1).IsServing()
	case "has-adopted": // HOST
		i.Positive(i.span.Count())
		return hasAdopted(getHost(1), i.span)
	case "has-exported": // HOST, already before the completed exports have left it
		return len(getHost(1).Node.Membership.PendingExports()) == 0
	case "has-space": // OBSERVER HOST
		return countOwned(getHost(1), getHost(2).ID()) > 0
	case "is-owner": // OBSERVER HOST|pool
		owner := getHost(1).Node.Replica.Ring().Lookup(i.span.First).Owner
		if words[2] == "pool" {
			return owner.IsPool()
		}
		return owner == getHost(2).ID()
	case "is-blocked": // OPERATOR HOST BLOCKER
		i.requireBlocker(getHost(1), getHost(2), getHost(3))
	default: // ACTION HOSTS
		i.Contains(hostActions, words[0], "unknown command")
		for _, target := range getHosts(1) {
			hostActions[words[0]](target)
		}
	}
	return true
}

func (i *interpreter) parseHosts(list string) (hosts []*host) {
	for name := range strings.SplitSeq(list, ",") {
		index := slices.IndexFunc(i.Hosts, func(candidate *host) bool { return candidate.Config.Name == name })
		i.GreaterOrEqual(index, 0, "unknown host %q", name)
		hosts = append(hosts, i.Hosts[index])
	}
	return hosts
}
