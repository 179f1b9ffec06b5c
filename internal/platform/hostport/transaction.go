package hostport

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// headerBytes is the size of an nfgenmsg.
	headerBytes = 4
	// maxAttemptCount limits the repetitions of a transaction that other programs' changes interrupt.
	maxAttemptCount = 100
	// closeDelay exceeds a usual RCU grace period.
	closeDelay = 200 * time.Millisecond
	// commentKind is NFTNL_UDATA_RULE_COMMENT, the entry of a rule's user data that nft prints.
	commentKind = 0
)

// rule is a rule of nftables or of the legacy iptables.
type rule struct {
	family                uint8
	table, chain, comment string
	// expressions and mapElements are set only in a rule to be added.
	expressions expressions
	mapElements []Mapping
	// handle identifies the rule in nftables, and specification in the legacy iptables.
	handle, specification string
	// group is equal for the rules of one container in one table.
	group string
	// containerID is in the comment of a jump of portmap, with its backend iptables.
	containerID string
	// destination is the address of a port mapping, or of those behind a jump to an owner's chain.
	destination netip.Addr
	// targetChain is the chain of a jump, and mapName the map of a listed rule's ports.
	targetChain, mapName string
}

// transaction reads nftables, and collects changes that take effect together.
type transaction struct {
	socket      rtnetlink.Socket
	changes     []rtnetlink.Request
	hasDeletion bool
	// followsConflict means that the kernel has refused the changes of an earlier attempt.
	followsConflict bool
	// followsRefusal means that it has refused them with EPERM. See buildLoopbackChains.
	followsRefusal bool
}

// runTransaction commits the changes of prepare. It starts again if another transaction
// has interrupted a listing, or has changed an object since it was listed.
func runTransaction(prepare func(*transaction) error) (err error) {
	followsConflict, followsRefusal := false, false
	for range maxAttemptCount {
		err = attemptTransaction(func(current *transaction) error {
			current.followsConflict, current.followsRefusal = followsConflict, followsRefusal
			return prepare(current)
		})
		if errors.Is(err, errConflict) {
			followsConflict = true
		} else if errors.Is(err, unix.EPERM) && !followsRefusal {
			followsRefusal = true
		} else if !errors.Is(err, rtnetlink.ErrInterrupted) {
			break
		}
	}
	return err
}

var errConflict = errors.New("another program has changed the rules")

func attemptTransaction(prepare func(*transaction) error) error {
	socket, err := rtnetlink.OpenProtocol(unix.NETLINK_NETFILTER, make([]byte, rtnetlink.DatagramBytes))
	// Without a socket, each listing is empty.
	current := transaction{socket: socket}
	if err == nil {
		defer current.closeSocket()
	} else if !isUnavailable(err) {
		return err
	}
	if prepareErr := prepare(&current); prepareErr != nil || len(current.changes) == 0 {
		return prepareErr
	} else if err != nil {
		return err
	}
	return current.commitChanges()
}

// closeSocket lets the caller go on after a deletion. Until the kernel has freed the deleted
// rules, which takes an RCU grace period, a close waits and blocks every other transaction.
func (t *transaction) closeSocket() {
	if t.hasDeletion {
		time.AfterFunc(closeDelay, t.socket.Close)
	} else {
		t.socket.Close()
	}
}

// isUnavailable reports whether err means that the kernel lacks a firewall, or that this process may not use it.
func isUnavailable(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{
		unix.EPERM, unix.EACCES, unix.EAFNOSUPPORT, unix.EPROTONOSUPPORT, unix.EOPNOTSUPP, unix.EINVAL,
	}, errno)
}

func (t *transaction) commitChanges() error {
	subsystem := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	batch := slices.Concat([]rtnetlink.Request{{Kind: unix.NFNL_MSG_BATCH_BEGIN, Payload: subsystem}}, t.changes,
		[]rtnetlink.Request{{Kind: unix.NFNL_MSG_BATCH_END, Payload: subsystem}})
	batchBytes := rtnetlink.DatagramBytes
	for _, request := range batch {
		batchBytes += unix.NLMSG_HDRLEN + len(request.Payload)
	}
	// A batch is one datagram, and a range of ports exceeds the default limit. Send reports a limit that stays too low.
	_ = unix.SetsockoptInt(t.socket.Descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, batchBytes)
	return t.socket.Send(batch...)
}

// readGeneration returns the number that each commit to any table changes, or 0 after an error.
func readGeneration() (generation uint32) {
	_ = runTransaction(func(query *transaction) error {
		request := newRequest(unix.NFT_MSG_GETGEN, 0, newPayload(unix.NFPROTO_UNSPEC))
		request.Visit = func(reply []byte) { generation = findInteger(reply[headerBytes:], unix.NFTA_GEN_ID) }
		return query.socket.Send(request)
	})
	return generation
}

func newPayload(family uint8) rtnetlink.Attributes {
	return rtnetlink.Attributes{family, unix.NFNETLINK_V0, 0, 0}
}

func newRequest(kind, flags uint16, payload []byte) rtnetlink.Request {
	return rtnetlink.Request{Kind: unix.NFNL_SUBSYS_NFTABLES<<8 | kind, Flags: flags, Payload: payload}
}

func (t *transaction) appendChange(kind, flags uint16, payload []byte) {
	change := newRequest(kind, flags, payload)
	isDeletion := kind == unix.NFT_MSG_DELRULE || kind == unix.NFT_MSG_DELCHAIN || kind == unix.NFT_MSG_DELSETELEM
	if isDeletion || flags&unix.NLM_F_EXCL != 0 {
		t.hasDeletion = t.hasDeletion || isDeletion
		change.HandleError = func(err error) error {
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EBUSY) || errors.Is(err, unix.EEXIST) {
				return errConflict
			}
			return err
		}
	}
	t.changes = append(t.changes, change)
}

func describeChain(family uint8, table, chain string) rtnetlink.Attributes {
	return newPayload(family).AddString(unix.NFTA_CHAIN_TABLE, table).AddString(unix.NFTA_CHAIN_NAME, chain)
}

func selectChainRules(family uint8, table, chain string) rtnetlink.Attributes {
	return newPayload(family).AddString(unix.NFTA_RULE_TABLE, table).AddString(unix.NFTA_RULE_CHAIN, chain)
}

func (t *transaction) addRule(added rule, flags uint16) {
	if len(added.mapElements) > 0 {
		added.expressions = slices.Concat(added.expressions, t.addPortMap(added.family, added.mapElements))
	}
	payload := selectChainRules(added.family, added.table, added.chain).
		Add(unix.NLA_F_NESTED|unix.NFTA_RULE_EXPRESSIONS, added.expressions)
	if comment := added.comment + "\x00"; added.comment != "" {
		payload = payload.Add(unix.NFTA_RULE_USERDATA, append([]byte{commentKind, byte(len(comment))}, comment...))
	}
	t.appendChange(unix.NFT_MSG_NEWRULE, unix.NLM_F_CREATE|flags, payload)
}

// deleteRules deletes listed rules, and the chain to which one of them jumps. A chain of portmap must then be empty.
func (t *transaction) deleteRules(rules []rule) {
	for _, deleted := range rules {
		t.appendChange(unix.NFT_MSG_DELRULE, 0,
			selectChainRules(deleted.family, deleted.table, deleted.chain).Add(unix.NFTA_RULE_HANDLE, []byte(deleted.handle)))
	}
	for _, jump := range selectOneJumpPerChain(rules) {
		flags := uint16(unix.NLM_F_NONREC)
		if jump.isOwnJump() {
			flags = 0
		}
		t.appendChange(unix.NFT_MSG_DELCHAIN, flags, describeChain(jump.family, jump.table, jump.targetChain))
	}
}

// listChain returns nothing if the chain does not exist. A commit to any table can interrupt it.
func (t *transaction) listChain(family uint8, table, chain string) ([]rule, error) {
	return t.dumpChain(family, table, chain, nil)
}

// listPrivateChain is listChain for a base chain or an owner's chain, whose rules no other commit shifts.
func (t *transaction) listPrivateChain(family uint8, chain string) ([]rule, error) {
	return t.dumpChain(family, tableName, chain, ignoreInterruption)
}

func ignoreInterruption(err error) error {
	if errors.Is(err, rtnetlink.ErrInterrupted) {
		return nil
	}
	return err
}

func (t *transaction) dumpChain(family uint8, table, chain string, handleError func(error) error) (rules []rule, _ error) {
	query := newRequest(unix.NFT_MSG_GETRULE, unix.NLM_F_DUMP, selectChainRules(family, table, chain))
	query.HandleError = handleError
	query.Visit = func(reply []byte) { rules = append(rules, decodeRule(family, table, chain, reply)) }
	if t.socket.Descriptor < 0 {
		return nil, nil
	}
	if err := t.socket.Send(query); err != nil && !isUnavailable(err) {
		return nil, err
	}
	return rules, nil
}

// decodeRule takes the first word of the rule's comment for its group.
func decodeRule(family uint8, table, chain string, reply []byte) rule {
	attributes := rtnetlink.Attributes(reply[headerBytes:])
	listed := rule{family: family, table: table, chain: chain, handle: string(attributes.Find(unix.NFTA_RULE_HANDLE))}
	if userData := attributes.Find(unix.NFTA_RULE_USERDATA); len(userData) > 2 && userData[0] == commentKind {
		listed.comment = unix.ByteSliceToString(userData[2:])
	}
	listed.group, _, _ = strings.Cut(listed.comment, " ")
	listed.decodeAction(attributes.Find(unix.NFTA_RULE_EXPRESSIONS))
	if listed.isOwnJump() {
		listed.destination = parseSummary(listed.comment).address
	} else if chain == portmapEntryChain {
		listed.containerID = findContainerID(reply)
	}
	return listed
}

// listChains returns the rules of chains in both families.
func (t *transaction) listChains(table string, chains ...string) (rules []rule, _ error) {
	for _, family := range families {
		for _, chain := range chains {
			listed, err := t.listChain(family, table, chain)
			if err != nil {
				return nil, err
			}
			rules = append(rules, listed...)
		}
	}
	return rules, nil
}
