package firewall

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// catchAllFlag is NFT_SET_ELEM_CATCHALL, which package unix lacks.
const catchAllFlag = 2

// maxSetElementCount limits the dump of a set, whose time grows with the square of its size. A range has two elements.
const maxSetElementCount = 8192

// foreignTable reads each chain and set of another program's table once. It does not use
// nftables.Conn, which fails for a whole chain or set if it cannot decode one expression or type.
type foreignTable struct {
	socket       *netlink.Conn
	table        nftables.Table
	rulesByChain map[string][]foreignRule
	sets         map[string]*foreignSet
	// keyLengthBySet and lookups cache the queries of findElement.
	keyLengthBySet map[string]int
	lookups        map[lookupKey]lookupResult
}

type foreignRule struct {
	expressions []expression
	// isRefusal means that the rule drops or rejects.
	isRefusal bool
}

type expression struct {
	name string
	data rtnetlink.Attributes
}

func (e expression) hasVerdict(kind expr.VerdictKind) bool {
	verdict := e.data.Find(unix.NFTA_IMMEDIATE_DATA).Find(unix.NFTA_DATA_VERDICT)
	return e.name == "immediate" && verdict != nil && expr.VerdictKind(int32(findInteger(verdict, unix.NFTA_VERDICT_CODE))) == kind
}

// getTargetName returns "" unless e is a target of iptables.
func (e expression) getTargetName() string {
	if e.name != "target" {
		return ""
	}
	return unix.ByteSliceToString(e.data.Find(unix.NFTA_TARGET_NAME))
}

func (e expression) isRefusal() bool {
	return e.name == "reject" || e.hasVerdict(expr.VerdictDrop) || e.getTargetName() == "REJECT"
}

func (e expression) isVerdictMap() bool {
	return e.name == "lookup" && e.data.Find(unix.NFTA_LOOKUP_DREG) != nil && findInteger(e.data, unix.NFTA_LOOKUP_DREG) == unix.NFT_REG_VERDICT
}

// foreignSet holds the elements from which sample addresses are taken.
type foreignSet struct{ elements []setElement }

type setElement struct {
	// lastKey is nil unless the element is a range of a concatenated key.
	key, lastKey []byte
	// data is that of a map.
	data rtnetlink.Attributes
}

type lookupKey struct{ setName, key string }

type lookupResult struct {
	element *setElement
	isKnown bool
}

func newForeignTable(socket *netlink.Conn, table nftables.Table) *foreignTable {
	return &foreignTable{socket, table, map[string][]foreignRule{}, map[string]*foreignSet{}, map[string]int{}, map[lookupKey]lookupResult{}}
}

func (t *foreignTable) newHeader() rtnetlink.Attributes {
	return rtnetlink.Attributes{byte(t.table.Family), unix.NFNETLINK_V0, 0, 0}
}

// queryObjects fails with ENOENT if the object is gone. Every kind of request has the table's name as its first attribute.
func (t *foreignTable) queryObjects(kind netlink.HeaderType, flags netlink.HeaderFlags, selector rtnetlink.Attributes) (replies []rtnetlink.Attributes, _ error) {
	header := t.newHeader()
	messages, err := t.socket.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | kind, Flags: netlink.Request | flags},
		Data:   append(header.AddString(unix.NFTA_RULE_TABLE, t.table.Name), selector...),
	})
	for _, message := range messages {
		replies = append(replies, message.Data[len(header):])
	}
	return replies, err
}

func (t *foreignTable) getRules(chainName string) []foreignRule {
	rules, isListed := t.rulesByChain[chainName]
	if !isListed {
		replies, _ := t.queryObjects(unix.NFT_MSG_GETRULE, netlink.Dump, rtnetlink.Attributes{}.AddString(unix.NFTA_RULE_CHAIN, chainName)) // The chain may be gone.
		for _, reply := range replies {
			var expressions []expression
			for _, encoded := range splitList(reply.Find(unix.NFTA_RULE_EXPRESSIONS)) {
				expressions = append(expressions, expression{unix.ByteSliceToString(encoded.Find(unix.NFTA_EXPR_NAME)), encoded.Find(unix.NFTA_EXPR_DATA)})
			}
			rules = append(rules, foreignRule{expressions, slices.ContainsFunc(expressions, expression.isRefusal)})
		}
		t.rulesByChain[chainName] = rules
	}
	return rules
}

// loadSet adds the set name to t.sets.
func (t *foreignTable) loadSet(name string) {
	if t.sets[name] == nil {
		t.sets[name] = &foreignSet{t.listElements(name)}
	}
}

// listElements returns nothing for a set of over maxSetElementCount elements, which usually lists public networks.
func (t *foreignTable) listElements(setName string) (elements []setElement) {
	socket, err := rtnetlink.OpenProtocol(unix.NETLINK_NETFILTER, make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return nil
	}
	defer socket.Close()
	header := t.newHeader()
	isTooLarge := func() bool { return len(elements) > maxSetElementCount }
	// The set may be gone.
	_ = socket.Send(rtnetlink.Request{
		Kind: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETSETELEM, Flags: unix.NLM_F_DUMP, IsComplete: isTooLarge,
		Payload: header.AddString(unix.NFTA_SET_ELEM_LIST_TABLE, t.table.Name).AddString(unix.NFTA_SET_ELEM_LIST_SET, setName),
		Visit: func(payload []byte) {
			elements = append(elements, decodeElements(bytes.Clone(payload[len(header):]))...)
		},
	})
	if isTooLarge() {
		return nil
	}
	return elements
}

func decodeElements(reply rtnetlink.Attributes) (elements []setElement) {
	for _, encoded := range splitList(reply.Find(unix.NFTA_SET_ELEM_LIST_ELEMENTS)) {
		elements = append(elements, setElement{
			key: findValue(encoded, unix.NFTA_SET_ELEM_KEY), lastKey: findValue(encoded, nftables.NFTA_SET_ELEM_KEY_END), data: encoded.Find(unix.NFTA_SET_ELEM_DATA),
		})
	}
	return elements
}

// findElement asks the kernel for the element of setName that has the start of registers, so it needs no dump. It returns nil if there is none.
func (t *foreignTable) findElement(setName string, registers []byte) (_ *setElement, isKnown bool) {
	key := registers[:min(t.getKeyLength(setName), len(registers))]
	result, isCached := t.lookups[lookupKey{setName, string(key)}]
	if !isCached {
		element, err := t.queryElement(setName, rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|unix.NFTA_SET_ELEM_KEY, rtnetlink.Attributes{}.Add(unix.NFTA_DATA_VALUE, key)))
		if errors.Is(err, unix.ENOENT) {
			// A kernel without catch-all elements refuses the flag.
			element, _ = t.queryElement(setName, rtnetlink.Attributes{}.Add(unix.NFTA_SET_ELEM_FLAGS, binary.BigEndian.AppendUint32(nil, catchAllFlag)))
			err = nil
		}
		result = lookupResult{element, err == nil}
		t.lookups[lookupKey{setName, string(key)}] = result
	}
	return result.element, result.isKnown
}

func (t *foreignTable) getKeyLength(setName string) int {
	length, isCached := t.keyLengthBySet[setName]
	if !isCached {
		replies, _ := t.queryObjects(unix.NFT_MSG_GETSET, 0, rtnetlink.Attributes{}.AddString(unix.NFTA_SET_NAME, setName)) // The set may be gone.
		for _, reply := range replies {
			length = int(findInteger(reply, unix.NFTA_SET_KEY_LEN))
		}
		t.keyLengthBySet[setName] = length
	}
	return length
}

func (t *foreignTable) queryElement(setName string, element rtnetlink.Attributes) (*setElement, error) {
	list := rtnetlink.Attributes{}.Add(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, element)
	replies, err := t.queryObjects(unix.NFT_MSG_GETSETELEM, 0,
		rtnetlink.Attributes{}.AddString(unix.NFTA_SET_ELEM_LIST_SET, setName).Add(unix.NLA_F_NESTED|unix.NFTA_SET_ELEM_LIST_ELEMENTS, list))
	for _, reply := range replies {
		if elements := decodeElements(reply); len(elements) > 0 {
			return &elements[0], nil
		}
	}
	return nil, err
}

func splitList(list rtnetlink.Attributes) (elements []rtnetlink.Attributes) {
	attributes, _ := netlink.UnmarshalAttributes(list) // The kernel has encoded it.
	for _, attribute := range attributes {
		elements = append(elements, attribute.Data)
	}
	return elements
}

// findInteger returns zero if the big-endian attribute of kind is absent.
func findInteger(attributes rtnetlink.Attributes, kind uint16) uint32 {
	if value := attributes.Find(kind); len(value) >= 4 {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

func findValue(attributes rtnetlink.Attributes, kind uint16) []byte {
	return attributes.Find(kind).Find(unix.NFTA_DATA_VALUE)
}
