package importer

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"ringlet/internal/runtime/ipaddress"
)

// emptyCells are the ways in which tables show a missing value.
var emptyCells = []string{"", "-", "<none>", "<nil>"}

// row is one line of a list.
type row struct {
	id, node, status string
	// ready and restarts are the cells of kubectl, such as "1/2" and "3 (2d ago)".
	ready, restarts string
	addresses       []netip.Addr
	// hasNoAddress means that the line is well formed, and its container has no address.
	hasNoAddress bool
}

// parseRow reads line by the header's columns if it fits them. An error completes a
// sentence whose subject is the line.
func (h *header) parseRow(line string) (parsed row, err error) {
	cells := h.splitCells(line)
	getCell := func(names ...string) string {
		if index := h.findColumn(names...); index >= 0 && cells != nil {
			return cells[index]
		}
		return ""
	}
	if cells != nil && h.findColumn(addressColumnNames...) >= 0 && h.findColumn(idColumnNames...) >= 0 {
		parsed, err = parseAddressCell(getCell(addressColumnNames...))
	} else if cells != nil {
		parsed, err = parseFields(cells, h.findColumn(idColumnNames...) >= 0)
	} else if cells, err := splitFields(line, findDelimiter(line)); err != nil {
		return parsed, err
	} else {
		return parseFields(cells, false)
	}
	if h.findColumn(idColumnNames...) >= 0 {
		parsed.id = getCell(idColumnNames...)
	}
	for index, cell := range cells {
		if parsed.hasNoAddress && index != h.findColumn("node") && containsIPv4Field(cell) {
			return row{}, fmt.Errorf("has an address in the column %q, and none in that of the address", h.names[index])
		}
	}
	if namespace := getCell("namespace"); namespace != "" && parsed.id != "" {
		parsed.id = namespace + "/" + parsed.id
	}
	parsed.node, parsed.status = getCell("node"), getCell("status")
	parsed.ready, parsed.restarts = getCell("ready"), getCell("restarts")
	return parsed, err
}

func containsIPv4Field(cell string) bool {
	isSeparator := func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(",;|", character) }
	return slices.ContainsFunc(strings.FieldsFunc(cell, isSeparator), func(field string) bool {
		address, _ := ipaddress.Parse(field)
		return address.Is4()
	})
}

func parseAddressCell(cell string) (parsed row, err error) {
	if parsed.hasNoAddress = slices.Contains(emptyCells, cell); parsed.hasNoAddress {
		return parsed, nil
	}
	for text := range strings.SplitSeq(cell, ",") {
		address, err := ipaddress.Parse(text)
		if err != nil {
			return row{}, fmt.Errorf("has an invalid address: %w", err)
		}
		parsed.addresses = append(parsed.addresses, address)
	}
	parsed.addresses = preferIPv4(parsed.addresses)
	return parsed, nil
}

// parseFields finds the address among fields, and the ID unless the header names its column.
func parseFields(fields []string, hasIDColumn bool) (parsed row, err error) {
	var ids []string
	hasMACAddress := false
	for _, field := range fields {
		switch address, err := ipaddress.Parse(field); {
		case err == nil:
			parsed.addresses = append(parsed.addresses, address)
		case errors.Is(err, ipaddress.ErrNetwork):
			return row{}, fmt.Errorf("has an invalid address: %w", err)
		case isMACAddress(field) && len(ids) > 0:
			hasMACAddress = true
		case field != "":
			ids = append(ids, field)
		}
	}
	parsed.addresses = preferIPv4(parsed.addresses)
	switch {
	case len(ids) > 1 && len(parsed.addresses) > 0 && !hasIDColumn:
		return parsed, fmt.Errorf("has %d fields that could be the ID; keep one, or add a header with a column \"id\"", len(ids))
	case hasMACAddress && len(ids) == 1:
		// `weave ps` prints an ID, a MAC address and any number of addresses.
		parsed.hasNoAddress = len(parsed.addresses) == 0
	case len(parsed.addresses) != 1:
		return parsed, fmt.Errorf("has %d valid addresses; expected ADDRESS ID, such as 10.32.0.9 web-1", len(parsed.addresses))
	}
	if len(ids) > 0 {
		parsed.id = ids[0]
	}
	return parsed, nil
}

func isMACAddress(text string) bool {
	_, err := net.ParseMAC(text)
	return err == nil && strings.Contains(text, ":")
}

// preferIPv4 drops the IPv6 addresses of a container that has both kinds.
func preferIPv4(addresses []netip.Addr) []netip.Addr {
	if slices.ContainsFunc(addresses, netip.Addr.Is4) {
		return slices.DeleteFunc(addresses, netip.Addr.Is6)
	}
	return addresses
}
