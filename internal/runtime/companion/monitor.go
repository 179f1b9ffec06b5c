// Package companion watches the programs that run beside the daemon, so that `ringlet status` shows their problems.
package companion

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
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
	bgp     atomic.Pointer[bgpState]
	notices atomic.Pointer[[]string]
}

// bgpState is BIRD's answer to one poll.
type bgpState struct {
	sessions      []bird.Session
	missingRoutes []missingRoute
	err           error
}

// Run polls until ctx ends. An empty bgpSocket means that the host needs no BGP session.
func (m *Monitor) Run(ctx context.Context, bgpSocket, runtimeDirectory string, listNeighborRoutes func() []api.HostRoutes) {
	for {
		if bgpSocket != "" {
			state, previous := &bgpState{}, cmp.Or(m.bgp.Load(), &bgpState{})
			if state.sessions, state.err = bird.ListSessions(bgpSocket); state.err == nil {
				state.missingRoutes, state.err = findMissingRoutes(bgpSocket, listNeighborRoutes(), previous.missingRoutes)
			}
			m.bgp.Store(state)
		}
		text, _ := os.ReadFile(api.GetAgentNoticesPath(runtimeDirectory)) // Only a Kubernetes agent writes the file.
		m.notices.Store(new(strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' })))
		if !wakeup.AwaitTick(ctx, pollInterval) {
			return
		}
	}
}

// ListNotices returns those of the Kubernetes agent.
func (m *Monitor) ListNotices() []string {
	if lines := m.notices.Load(); lines != nil {
		return *lines
	}
	return nil
}

// ListRouteProblems describes what BGP lacked at the last poll. blocks holds the cluster's blocks and its IPv6
// prefix. expectsRoutes means that the host reaches a peer, and that another host owns addresses.
func (m *Monitor) ListRouteProblems(blocks []netip.Prefix, expectsRoutes bool) (problems []string) {
	state := m.bgp.Load()
	switch {
	case state == nil:
		return nil
	case state.err != nil:
		return []string{
			"BIRD does not answer at --bgp-socket, so no router may know this host's CIDRs: " + state.err.Error(),
		}
	case len(state.sessions) == 0:
		return []string{"BIRD has no BGP session, so no router knows this host's CIDRs; configure a peer for this host"}
	}
	for _, session := range state.sessions {
		if !session.IsEstablished {
			problems = append(problems, fmt.Sprintf("the BGP session %s is down (%s); "+
				"check the link, and the router's address, AS number and password", session.Name, session.Detail))
		}
	}
	// A session that is down may be the cause of each missing route.
	if len(problems) > 0 {
		return problems
	}
	problems = state.checkFamily("IPv4", expectsRoutes)
	if slices.ContainsFunc(blocks, func(block netip.Prefix) bool { return block.Addr().Is6() }) {
		problems = append(problems, state.checkFamily("IPv6", expectsRoutes)...)
	}
	if len(problems) == 0 {
		return state.checkNeighborRoutes()
	}
	return problems
}

// checkFamily returns at most one problem. BGP does not tell a host that a router has rejected its routes, but the
// host then lacks those of its peers.
func (s *bgpState) checkFamily(family string, expectsRoutes bool) []string {
	isCarried, routeCount := false, 0
	for _, session := range s.sessions {
		importedCount, hasFamily := session.ImportedCounts[strings.ToLower(family)]
		isCarried, routeCount = isCarried || hasFamily, routeCount+importedCount
	}
	switch {
	case !isCarried:
		return []string{fmt.Sprintf("no BGP session carries %[1]s, so no router knows this host's %[1]s CIDRs; "+
			"configure an %[1]s peer for this host", family)}
	case expectsRoutes && routeCount == 0:
		return []string{fmt.Sprintf("the routers announce no %s route to another host's CIDRs, and no default route; "+
			"check that their filters accept and announce every prefix inside the blocks", family)}
	}
	return nil
}
