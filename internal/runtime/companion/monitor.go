// Package companion watches the programs that run beside the daemon, so that `ringlet status` shows their problems.
package companion

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/bird"
	"ringlet/internal/platform/wakeup"
)

const pollInterval = 5 * time.Second

// Monitor is safe for concurrent use. Its zero value reports nothing.
type Monitor struct {
	routeProblems, notices atomic.Pointer[[]string]
}

// Run polls until ctx ends. An empty bgpSocket means that the host needs no BGP session.
func (m *Monitor) Run(ctx context.Context, bgpSocket, runtimeDirectory string) {
	for {
		if bgpSocket != "" {
			m.routeProblems.Store(new(describeSessionProblems(bgpSocket)))
		}
		text, _ := os.ReadFile(api.GetAgentNoticesPath(runtimeDirectory)) // Only a Kubernetes agent writes the file.
		m.notices.Store(new(strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' })))
		if !wakeup.AwaitTick(ctx, pollInterval) {
			return
		}
	}
}

// ListRouteProblems describes each BGP session that was down at the last poll.
func (m *Monitor) ListRouteProblems() []string { return loadLines(&m.routeProblems) }

// ListNotices returns those of the Kubernetes agent.
func (m *Monitor) ListNotices() []string { return loadLines(&m.notices) }

func loadLines(pointer *atomic.Pointer[[]string]) []string {
	if lines := pointer.Load(); lines != nil {
		return *lines
	}
	return nil
}

func describeSessionProblems(socketPath string) (problems []string) {
	sessions, err := bird.ListSessions(socketPath)
	if err != nil {
		return []string{"BIRD does not answer at --bgp-socket, so no router may know this host's CIDRs: " + err.Error()}
	}
	if len(sessions) == 0 {
		return []string{"BIRD has no BGP session, so no router knows this host's CIDRs; configure a peer for this host"}
	}
	for _, session := range sessions {
		if !session.IsEstablished {
			problems = append(problems, fmt.Sprintf("the BGP session %s is down (%s); "+
				"check the link, and the router's address, AS number and password", session.Name, session.Detail))
		}
	}
	return problems
}
