package firewall

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"go4.org/netipx"
)

// maxElementBatchSize keeps a list of set elements within the 64 KiB of a netlink attribute.
const maxElementBatchSize = 1024

// maxDynamicElementCount limits a set to which rules add elements.
const maxDynamicElementCount = 65535

// addressSet is a named set of address ranges.
type addressSet struct {
	name string
	// isHashed means that each element is one address, and that the set is installed even if it is empty.
	isHashed bool
	// timeout, unless 0, means that rules add addresses, or pairs of them if holdsPairs, which expire after that time.
	timeout    time.Duration
	holdsPairs bool
	// elements holds the first address of each range and the one after it, in ascending order.
	elements []nftables.SetElement
	// commonPrefixLength counts the leading bits that all addresses share.
	commonPrefixLength int
}

func (f family) newAddressSet(name string, prefixes []netip.Prefix) addressSet {
	var builder netipx.IPSetBuilder
	for _, prefix := range f.selectPrefixes(prefixes) {
		builder.AddPrefix(prefix)
	}
	addresses, _ := builder.IPSet() // The prefixes are valid.
	set := addressSet{name: name}
	for _, span := range addresses.Ranges() {
		set.elements = append(set.elements, nftables.SetElement{Key: span.From().AsSlice()})
		if end := span.To().Next(); end.IsValid() {
			set.elements = append(set.elements, nftables.SetElement{Key: end.AsSlice(), IntervalEnd: true})
		}
	}
	if ranges := addresses.Ranges(); len(ranges) > 0 {
		for netip.PrefixFrom(ranges[0].From(), set.commonPrefixLength+1).Contains(ranges[len(ranges)-1].To()) {
			set.commonPrefixLength++
		}
	}
	return set
}

// addSetRule adds a rule for the packets whose address at headerOffset is in set, unless that is empty.
func (f family) addSetRule(target *chain, headerOffset uint32, set addressSet, actions ...expr.Any) {
	if len(set.elements) > 0 {
		target.addRule([]expr.Any{f.loadAddress(headerOffset), &expr.Lookup{SourceRegister: 1, SetName: set.name}}, actions...)
	}
}

func (f Firewall) hasSet(table *nftables.Table, expected addressSet) bool {
	if expected.timeout != 0 {
		return true // The kernel keeps a set to which a rule refers.
	}
	elements, _ := f.connection.GetSetElements(&nftables.Set{Table: table, Name: expected.name}) // An empty set is not installed.
	slices.SortFunc(elements, func(left, right nftables.SetElement) int { return bytes.Compare(left.Key, right.Key) })
	return slices.EqualFunc(elements, expected.elements, func(left, right nftables.SetElement) bool { return bytes.Equal(left.Key, right.Key) })
}

func (f Firewall) addSet(table *nftables.Table, expected addressSet) (err error) {
	set := &nftables.Set{Table: table, Name: expected.name, Interval: !expected.isHashed, KeyType: nftables.TypeIPAddr}
	if table.Family == nftables.TableFamilyIPv6 {
		set.KeyType = nftables.TypeIP6Addr
	}
	if expected.holdsPairs {
		set.KeyType = nftables.MustConcatSetType(set.KeyType, set.KeyType)
	}
	if expected.timeout != 0 {
		set.Dynamic, set.HasTimeout, set.Timeout, set.Size = true, true, expected.timeout, maxDynamicElementCount
	}
	if len(expected.elements) > 0 || expected.isHashed {
		err = f.connection.AddSet(set, nil)
	}
	for batch := range slices.Chunk(expected.elements, maxElementBatchSize) {
		if err == nil {
			err = f.connection.SetAddElements(set, batch)
		}
	}
	return err
}
