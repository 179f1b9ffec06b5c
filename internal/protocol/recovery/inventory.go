package recovery

import (
	"maps"
	"slices"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
)

// machine is one line of the inventory.
type machine struct {
	// line is a host name or an identity, in lower case.
	line       string
	isIdentity bool
	// node is that of the identity, or of the answer. It is 0 for a silent name,
	// whose machine may have been reinstalled.
	node hostid.Node
	// answer is nil for a silent machine.
	answer *recoveryAnswer
}

func normalizeLine(line string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")))
}

// pairInventory gives each host that has answered a line of its own: that of its identity, or
// else one with its name. It returns the machines by line, and the hosts that get none.
// A host that has left needs no line, so a line with its name may be that of another machine.
func pairInventory(lines []string, answers map[hostid.Node]*recoveryAnswer) (machines map[string][]*machine, unlisted []api.RecoverWait) {
	machines = make(map[string][]*machine, len(lines))
	unpaired, byName := maps.Clone(answers), make(map[string][]*machine)
	for _, line := range lines {
		listed := &machine{line: normalizeLine(line)}
		if listed.line == "" {
			continue
		}
		if id, err := hostid.Parse(listed.line); err == nil {
			listed.isIdentity, listed.node, listed.answer = true, id.Node, answers[id.Node]
			delete(unpaired, id.Node)
		} else {
			byName[listed.line] = append(byName[listed.line], listed)
		}
		machines[listed.line] = append(machines[listed.line], listed)
	}
	for _, node := range slices.Sorted(maps.Keys(unpaired)) {
		answer := unpaired[node]
		if answer.HasLeft {
			continue
		}
		if name := normalizeLine(answer.Name); len(byName[name]) > 0 {
			byName[name][0].node, byName[name][0].answer = node, answer
			byName[name] = byName[name][1:]
		} else {
			unlisted = append(unlisted, api.RecoverWait{Reason: api.WaitUnlistedHost, Host: api.Host{Name: answer.Name, Site: answer.Site}})
		}
	}
	return machines, unlisted
}
