package firewall

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/netfilter/nf_tables.h that package unix lacks.
const (
	concatenationAttribute, fieldLengthAttribute = 2, 1
	catchAllFlag                                 = 2
)

// maxSetElementCount limits the dump of a set, whose time grows with the square of its size. A range has two elements.
const maxSetElementCount = 8192

// foreignTable reads each chain and set of another program's table once. It does not use
// nftables.Conn, which fails for a whole chain or set if it cannot decode one expression or type.
type foreignTable struct {
	socket       *netlink.Conn
	table        nftables.Table
	rulesByChain map[string][][]expression
	sets         map[string]*foreignSet
}

type expression struct {
	name string
	data rtnetlink.Attributes
}

func (e expression) hasVerdict(kind expr.VerdictKind) bool {
	verdict := e.data.Find(unix.NFTA_IMMEDIATE_DATA).Find(unix.NFTA_DATA_VERDICT)
	return e.name == "immediate" && verdict != nil && expr.VerdictKind(int32(findInteger(verdict, unix.NFTA_VERDICT_CODE))) == kind
}

// isRefusal reports whether e drops or rejects the packet.
func (e expression) isRefusal() bool { return e.name == "reject" || e.hasVerdict(expr.VerdictDrop) }

// isUnconditionalReturn reports whether no packet reaches the rules after rule.
func isUnconditionalReturn(rule []expression) bool {
	index := slices.IndexFunc(rule, func(next expression) bool { return next.name != "counter" && next.name != "log" })
	return index >= 0 && rule[index].hasVerdict(expr.VerdictReturn)
}

type foreignSet struct {
	isInterval bool
	// fieldLengths has the padded lengths of a concatenated key.
	fieldLengths []int
	elements     []setElement
}

type setElement struct {
	flags uint32
	// lastKey is nil unless the element is a range of a concatenated key.
	key, lastKey []byte
	// data is that of a map.
	data rtnetlink.Attributes
}

func newForeignTable(socket *netlink.Conn, table nftables.Table) *foreignTable {
	return &foreignTable{socket, table, map[string][][]expression{}, map[string]*foreignSet{}}
}

func (t *foreignTable) newHeader() rtnetlink.Attributes {
	return rtnetlink.Attributes{byte(t.table.Family), unix.NFNETLINK_V0, 0, 0}
}

// queryObjects returns nothing if the object name is gone. Every kind of request has the table's name as its first attribute.
func (t *foreignTable) queryObjects(kind netlink.HeaderType, flags netlink.HeaderFlags, nameAttribute uint16, name string) (replies []rtnetlink.Attributes) {
	header := t.newHeader()
	messages, _ := t.socket.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | kind, Flags: netlink.Request | flags},
		Data:   header.AddString(unix.NFTA_RULE_TABLE, t.table.Name).AddString(nameAttribute, name),
	})
	for _, message := range messages {
		replies = append(replies, message.Data[len(header):])
	}
	return replies
}

func (t *foreignTable) getRules(chainName string) [][]expression {
	rules, isListed := t.rulesByChain[chainName]
	if !isListed {
		for _, reply := range t.queryObjects(unix.NFT_MSG_GETRULE, netlink.Dump, unix.NFTA_RULE_CHAIN, chainName) {
			var rule []expression
			for _, encoded := range splitList(reply.Find(unix.NFTA_RULE_EXPRESSIONS)) {
				rule = append(rule, expression{unix.ByteSliceToString(encoded.Find(unix.NFTA_EXPR_NAME)), encoded.Find(unix.NFTA_EXPR_DATA)})
			}
			if isUnconditionalReturn(rule) {
				break
			}
			// Such a rule accepts nothing, so its sets need no dump.
			if !slices.ContainsFunc(rule, expression.isRefusal) {
				rules = append(rules, rule)
			}
		}
		t.rulesByChain[chainName] = rules
	}
	return rules
}

func (t *foreignTable) getSet(name string) *foreignSet {
	if t.sets[name] != nil {
		return t.sets[name]
	}
	set := &foreignSet{}
	for _, reply := range t.queryObjects(unix.NFT_MSG_GETSET, 0, unix.NFTA_SET_NAME, name) {
		set.isInterval = findInteger(reply, unix.NFTA_SET_FLAGS)&unix.NFT_SET_INTERVAL != 0
		for _, field := range splitList(reply.Find(unix.NFTA_SET_DESC).Find(concatenationAttribute)) {
			set.fieldLengths = append(set.fieldLengths, padToRegister(int(findInteger(field, fieldLengthAttribute))))
		}
	}
	set.elements = t.listElements(name)
	t.sets[name] = set
	return set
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
			reply := rtnetlink.Attributes(bytes.Clone(payload[len(header):]))
			for _, encoded := range splitList(reply.Find(unix.NFTA_SET_ELEM_LIST_ELEMENTS)) {
				elements = append(elements, setElement{
					flags: findInteger(encoded, unix.NFTA_SET_ELEM_FLAGS), data: encoded.Find(unix.NFTA_SET_ELEM_DATA),
					key: findValue(encoded, unix.NFTA_SET_ELEM_KEY), lastKey: findValue(encoded, nftables.NFTA_SET_ELEM_KEY_END),
				})
			}
		},
	})
	if isTooLarge() {
		return nil
	}
	return elements
}

// findElement returns the element that has the start of key, or nil.
func (s *foreignSet) findElement(key []byte) (found *setElement) {
	// preceding is the last start or end of an interval up to key. A start follows an equal end.
	var preceding *setElement
	for index := range s.elements {
		switch element := &s.elements[index]; {
		case element.flags&catchAllFlag != 0:
			found = element
		case len(element.key) > len(key):
		case s.isInterval && len(s.fieldLengths) < 2:
			isAfter := preceding == nil || bytes.Compare(element.key, preceding.key) > 0 || (bytes.Equal(element.key, preceding.key) && !element.isEnd())
			if isAfter && bytes.Compare(element.key, key[:len(element.key)]) <= 0 {
				preceding = element
			}
		case bytes.HasPrefix(key, element.key) || s.isInRange(element, key):
			return element
		}
	}
	if preceding != nil && !preceding.isEnd() {
		return preceding
	}
	return found
}

func (e *setElement) isEnd() bool { return e.flags&unix.NFT_SET_ELEM_INTERVAL_END != 0 }

func (s *foreignSet) isInRange(element *setElement, key []byte) bool {
	start := 0
	return element.lastKey != nil && !slices.ContainsFunc(s.fieldLengths, func(length int) bool {
		from, to := min(start, len(element.key)), min(start+length, len(element.key))
		start += length
		return bytes.Compare(key[from:to], element.key[from:to]) < 0 || bytes.Compare(key[from:to], element.lastKey[from:to]) > 0
	})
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
