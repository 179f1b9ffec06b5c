package routes

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/routetable"
)

type policyQuery struct {
	blocks   []netip.Prefix
	topology firewall.Topology
}

// policyChecker evaluates other programs' firewall rules on its own goroutine, because a large ruleset takes seconds.
type policyChecker struct {
	// queries holds only the latest query.
	queries  chan policyQuery
	problems atomic.Pointer[[]string]
}

// requestCheck never blocks. It has one caller at a time.
func (c *policyChecker) requestCheck(query policyQuery) {
	select {
	case <-c.queries:
	default:
	}
	select {
	case c.queries <- query:
	default:
	}
}

func (c *policyChecker) listProblems() []string {
	if problems := c.problems.Load(); problems != nil {
		return *problems
	}
	return nil
}

// runChecks calls notify after each change of listProblems, until ctx ends.
func (c *policyChecker) runChecks(ctx context.Context, notify func()) {
	var spacing schedule
	for {
		select {
		case <-ctx.Done():
			return
		case query := <-c.queries:
			startTime := time.Now()
			if problems := query.explainPolicies(); !slices.Equal(problems, c.listProblems()) {
				c.problems.Store(&problems)
				notify()
			}
			spacing.recordUpdate(startTime, firewallSpacingFactor, false)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(spacing.earliestTime)):
		}
	}
}

func (q policyQuery) explainPolicies() []string {
	rules, err := firewall.Open()
	if err != nil {
		return nil
	}
	defer rules.Close()
	return rules.ExplainDroppingPolicies(q.blocks, q.topology)
}

// hasRoutedContainer opens its own table, since the reconciler's is not safe for concurrent use.
func hasRoutedContainer(block netip.Prefix) bool {
	table, err := routetable.Open()
	if err != nil {
		return false
	}
	defer table.Close()
	return table.HasRoutedContainer(block)
}
