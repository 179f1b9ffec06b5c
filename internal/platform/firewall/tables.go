package firewall

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// fingerprintType marks the hash of a rule in its user data. nft ignores an unknown type.
const fingerprintType userdata.Type = 82

var (
	returnVerdict = &expr.Verdict{Kind: expr.VerdictReturn}
	dropVerdict   = &expr.Verdict{Kind: expr.VerdictDrop}
)

// chain is one chain of a table of the daemon. It is attached to a hook unless priority is nil.
type chain struct {
	name string
	// hook is nil for postrouting, and kind is empty for NAT.
	hook     *nftables.ChainHook
	kind     nftables.ChainType
	priority *nftables.ChainPriority
	rules    [][]expr.Any
}

func newFilterChain(name string, hook *nftables.ChainHook, priority *nftables.ChainPriority) *chain {
	return &chain{name: name, hook: hook, kind: nftables.ChainTypeFilter, priority: priority}
}

func (c *chain) addRule(matches []expr.Any, actions ...expr.Any) {
	c.rules = append(c.rules, slices.Concat(matches, actions))
}

// compareInterface compares the name that key loads with name.
func compareInterface(key expr.MetaKey, operator expr.CmpOp, name string) []expr.Any {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: operator, Register: 1, Data: padded}}
}

// computeFingerprint identifies a rule, because the kernel lists expressions in another form than it takes them.
func computeFingerprint(table *nftables.Table, expressions []expr.Any) []byte {
	hash := xxh3.New()
	for _, expression := range expressions {
		encoded, _ := expr.Marshal(byte(table.Family), expression) // AddRule reports an invalid expression.
		_, _ = hash.Write(encoded)
	}
	return userdata.Append(nil, fingerprintType, binary.BigEndian.AppendUint64(nil, hash.Sum64()))
}

func (f Firewall) deleteTableIfPresent(table *nftables.Table) {
	if _, err := f.connection.ListTableOfFamily(table.Name, table.Family); err == nil {
		f.connection.DelTable(table)
	}
}

// hasChains reports whether table is active and has the rules of chains.
func (f Firewall) hasChains(table *nftables.Table, chains []*chain) bool {
	isDamaged := func(expected *chain) bool {
		rules, err := f.connection.GetRules(table, &nftables.Chain{Name: expected.name})
		return err != nil ||
			!slices.EqualFunc(rules, expected.rules, func(rule *nftables.Rule, expressions []expr.Any) bool {
				return bytes.Equal(rule.UserData, computeFingerprint(table, expressions))
			})
	}
	// A flag can make the table dormant.
	installed, err := f.connection.ListTableOfFamily(table.Name, table.Family)
	return err == nil && installed.Flags == 0 && !slices.ContainsFunc(chains, isDamaged)
}

// ensureTable queues the replacement of table, unless it has chains and sets.
func (f Firewall) ensureTable(table *nftables.Table, chains []*chain, sets ...addressSet) error {
	if f.hasChains(table, chains) &&
		!slices.ContainsFunc(sets, func(set addressSet) bool { return !f.hasSet(table, set) }) {
		return nil
	}
	return f.replaceTable(table, chains, sets...)
}

func (f Firewall) replaceTable(table *nftables.Table, chains []*chain, sets ...addressSet) error {
	*f.hasReplacedTable = true
	// Deleting a table that does not exist would fail the transaction.
	f.connection.DelTable(f.connection.AddTable(table))
	f.connection.AddTable(table)
	for _, set := range sets {
		if err := f.addSet(table, set); err != nil {
			return err
		}
	}
	for _, expected := range chains {
		added := &nftables.Chain{Table: table, Name: expected.name}
		if expected.priority != nil {
			added.Type, added.Priority = cmp.Or(expected.kind, nftables.ChainTypeNAT), expected.priority
			added.Hooknum = cmp.Or(expected.hook, nftables.ChainHookPostrouting)
		}
		f.connection.AddChain(added)
		for _, expressions := range expected.rules {
			fingerprint := computeFingerprint(table, expressions)
			f.connection.AddRule(&nftables.Rule{Table: table, Chain: added, Exprs: expressions, UserData: fingerprint})
		}
	}
	return nil
}
