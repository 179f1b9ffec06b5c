package plugin

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"strings"
	"unicode"
)

// ordinalAnnotation lists the static addresses of a StatefulSet's replicas.
const ordinalAnnotation = "ringlet/addresses"

// selectByOrdinal returns the entries of list whose index is the ordinal at the end of podName. A CIDR in list stands
// for all its addresses, and each family is indexed separately.
func selectByOrdinal(list, podName string) (selected staticAddresses, _ error) {
	const source = "the pod's annotation " + ordinalAnnotation
	separatorIndex := strings.LastIndexByte(podName, '-')
	ordinal, err := strconv.ParseUint(podName[separatorIndex+1:], 10, 31)
	if err != nil || separatorIndex < 0 {
		return selected, newError(codeInvalidConfig, "%s needs a pod of a StatefulSet, but the name %.100q does not end "+
			"in an ordinal; for any other pod use %s", source, podName, addressAnnotation)
	}
	var addressCounts [len(families)]uint64
	isSeparator := func(character rune) bool { return character == ',' || unicode.IsSpace(character) }
	for entry := range strings.FieldsFuncSeq(list, isSeparator) {
		prefix, err := parseAddressOrPrefix(entry)
		if err != nil || prefix != prefix.Masked() || prefix.Addr().Is4In6() {
			return staticAddresses{}, newError(codeInvalidConfig,
				"%s contains %.100q, expected an address, or a CIDR without host bits", source, entry)
		}
		familyIndex := 0
		if prefix.Addr().Is6() {
			familyIndex = ipv6Index
		}
		// No ordinal has more than 31 bits.
		size := uint64(1) << min(prefix.Addr().BitLen()-prefix.Bits(), 31)
		if firstOrdinal := addressCounts[familyIndex]; firstOrdinal <= ordinal && ordinal < firstOrdinal+size {
			selected[familyIndex] = setHostBits(prefix.Addr(), uint32(ordinal-firstOrdinal))
		}
		addressCounts[familyIndex] += size
	}
	for _, count := range addressCounts {
		if count <= ordinal && (count > 0 || addressCounts == [len(families)]uint64{}) {
			return staticAddresses{}, newError(codeInvalidConfig,
				"%s has %d addresses, but the ordinal %d needs %d", source, count, ordinal, ordinal+1)
		}
	}
	return selected, nil
}

func setHostBits(network netip.Addr, hostBits uint32) netip.Addr {
	bytes := network.As16()
	binary.BigEndian.PutUint32(bytes[12:], binary.BigEndian.Uint32(bytes[12:])|hostBits)
	return netip.AddrFrom16(bytes).Unmap()
}
