package hostport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// anonymousMapName lets the kernel name a map, which it deletes together with the rule that uses it.
	anonymousMapName = "__map%d"
	// portType is TYPE_INET_SERVICE, by which nft prints keys and values.
	portType, portBytes = 13, 2
	// maxElementCount keeps a list of elements below the 64 KiB of a netlink attribute.
	maxElementCount = 1024
)

// addPortMap adds a constant map of the ports of mappings, which have one template, and returns the translation by it.
func (t *transaction) addPortMap(family uint8, mappings []Mapping) expressions {
	// This is unique in the batch, and above the IDs of ensureServiceSet.
	id := uint32(unix.NFPROTO_NUMPROTO + len(t.changes))
	// With a size, the kernel selects a hash table that it never resizes, so a dump misses no element.
	description := rtnetlink.Attributes{}.Add(unix.NFTA_SET_DESC_SIZE, encodeInteger(uint32(len(mappings))))
	t.appendChange(unix.NFT_MSG_NEWSET, unix.NLM_F_CREATE, describeSet(family, anonymousMapName).Add(unix.NFTA_SET_ID, encodeInteger(id)).
		Add(unix.NFTA_SET_FLAGS, encodeInteger(unix.NFT_SET_ANONYMOUS|unix.NFT_SET_CONSTANT|unix.NFT_SET_MAP)).
		Add(unix.NFTA_SET_KEY_TYPE, encodeInteger(portType)).Add(unix.NFTA_SET_KEY_LEN, encodeInteger(portBytes)).
		Add(unix.NFTA_SET_DATA_TYPE, encodeInteger(portType)).Add(unix.NFTA_SET_DATA_LEN, encodeInteger(portBytes)).
		Add(unix.NLA_F_NESTED|unix.NFTA_SET_DESC, description))
	for batch := range slices.Chunk(mappings, maxElementCount) {
		var elements rtnetlink.Attributes
		for _, mapping := range batch {
			elements = elements.Add(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, append(
				encodeValue(unix.NFTA_SET_ELEM_KEY, encodePort(mapping.Host.Port())),
				encodeValue(unix.NFTA_SET_ELEM_DATA, encodePort(mapping.Container.Port()))...))
		}
		t.appendChange(unix.NFT_MSG_NEWSETELEM, unix.NLM_F_CREATE, selectElements(family, anonymousMapName).
			Add(unix.NFTA_SET_ELEM_LIST_SET_ID, encodeInteger(id)).Add(unix.NLA_F_NESTED|unix.NFTA_SET_ELEM_LIST_ELEMENTS, elements))
	}
	return translateDestination(mappings[0].Container.Addr(), lookUpPort(anonymousMapName, id))
}

func describeSet(family uint8, name string) rtnetlink.Attributes {
	return newPayload(family).AddString(unix.NFTA_SET_TABLE, tableName).AddString(unix.NFTA_SET_NAME, name)
}

func selectElements(family uint8, name string) rtnetlink.Attributes {
	return newPayload(family).AddString(unix.NFTA_SET_ELEM_LIST_TABLE, tableName).AddString(unix.NFTA_SET_ELEM_LIST_SET, name)
}

// visitElements fails with ENOENT if the set does not exist.
func (t *transaction) visitElements(family uint8, name string, handleError func(error) error, visit func(element rtnetlink.Attributes)) error {
	if t.socket.Descriptor < 0 {
		return unix.ENOENT
	}
	query := newRequest(unix.NFT_MSG_GETSETELEM, unix.NLM_F_DUMP, selectElements(family, name))
	query.HandleError = handleError
	query.Visit = func(reply []byte) {
		for element := range rtnetlink.Attributes(reply[headerBytes:]).Find(unix.NFTA_SET_ELEM_LIST_ELEMENTS).Values() {
			visit(element)
		}
	}
	return t.socket.Send(query)
}

// listMappings returns the mappings of Ringlet's own rules, in their order. An empty protocol selects all.
// It omits those of a rule that has been deleted since it was listed, if that had a map.
func (t *transaction) listMappings(rules []rule, protocol string) (mappings []Mapping, _ error) {
	for _, listed := range rules {
		_, description, _ := strings.Cut(listed.comment, " ")
		described, isValid := parseMapping(description)
		if !isValid || cmp.Or(protocol, described.Protocol) != described.Protocol {
			continue
		} else if listed.mapName == "" {
			mappings = append(mappings, described)
			continue
		}
		err := t.visitElements(listed.family, listed.mapName, ignoreInterruption, func(element rtnetlink.Attributes) {
			key, value := element.Find(unix.NFTA_SET_ELEM_KEY).Find(unix.NFTA_DATA_VALUE), element.Find(unix.NFTA_SET_ELEM_DATA).Find(unix.NFTA_DATA_VALUE)
			if len(key) == portBytes && len(value) == portBytes {
				mappings = append(mappings, Mapping{described.Protocol, netip.AddrPortFrom(described.Host.Addr(), binary.BigEndian.Uint16(key)),
					netip.AddrPortFrom(described.Container.Addr(), binary.BigEndian.Uint16(value))})
			}
		})
		if err != nil && !errors.Is(err, unix.ENOENT) {
			return nil, err
		}
	}
	return mappings, nil
}
