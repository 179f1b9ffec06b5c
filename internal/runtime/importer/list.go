package importer

import (
	"encoding/csv"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// MaxListBytes limits a list.
	MaxListBytes = 64 << 20
	// AnonymousIDPrefix starts the ID of an address that is listed alone.
	AnonymousIDPrefix = "imported/"
)

var (
	// idColumnNames is in order of preference.
	idColumnNames      = []string{"id", "container", "name"}
	lineEndingReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// addressFragment matches a mistyped address, so that its line is never taken for a header.
	addressFragment = regexp.MustCompile(`\d\W+\d+\W+\d+\W+\d|\d\.\d`)
)

// ReadList reads lines that each hold an address and an optional ID, in either
// order, separated by white space, a comma or a semicolon. It ignores empty lines
// and lines that start with "#", and skips headers above the first address. With
// further columns, the header must name one of idColumnNames.
func (input *Input) ReadList(name string, reader io.Reader) error {
	contents, err := io.ReadAll(io.LimitReader(reader, MaxListBytes+1))
	text := strings.TrimPrefix(string(contents), "\ufeff")
	switch {
	case err != nil:
		return err
	case len(contents) > MaxListBytes:
		return fmt.Errorf("%s is larger than the limit of %d bytes", name, MaxListBytes)
	case !utf8.ValidString(text) || strings.ContainsRune(text, 0):
		return fmt.Errorf("%s is not UTF-8 text; save it with the UTF-8 encoding", name)
	}
	var header []string
	isInHeader, lineNumber := true, 0
	for line := range strings.Lines(lineEndingReplacer.Replace(text)) {
		lineNumber++
		if line = strings.TrimSpace(line); strings.Trim(line, ",;\t \"") == "" || line[0] == '#' {
			continue
		}
		entry, err := parseLine(line, header)
		entry.Location = fmt.Sprintf("%s:%d", name, lineNumber)
		switch isInHeader = isInHeader && err != nil && !addressFragment.MatchString(line); {
		case isInHeader:
			header, _ = splitFields(strings.ToLower(line))
			input.Skipped = append(input.Skipped, Problem{entry.Location, fmt.Sprintf("%.100q has no address, and is taken for a header", line)})
		case err != nil:
			input.addFailure(entry.Location, err)
		default:
			input.addEntry(entry)
		}
	}
	return nil
}

func parseLine(line string, header []string) (Entry, error) {
	fields, err := splitFields(line)
	if err != nil {
		return Entry{}, fmt.Errorf("%.100q has a misplaced quotation mark", line)
	}
	var addresses []netip.Addr
	var ids []string
	for _, field := range fields {
		if address, err := netip.ParseAddr(field); err == nil {
			addresses = append(addresses, address)
		} else if prefix, err := netip.ParsePrefix(field); err == nil {
			addresses = append(addresses, prefix.Addr())
		} else if field != "" {
			ids = append(ids, field)
		}
	}
	for _, name := range idColumnNames {
		if index := slices.Index(header, name); index >= 0 && len(header) == len(fields) {
			ids = slices.DeleteFunc([]string{fields[index]}, func(id string) bool { return id == "" })
			break
		}
	}
	switch {
	case len(addresses) != 1:
		return Entry{}, fmt.Errorf("%.100q has %d valid addresses; expected ADDRESS ID, such as 10.32.0.9 web-1", line, len(addresses))
	case len(ids) > 1:
		return Entry{}, fmt.Errorf("%.100q has %d fields that could be the ID; keep one, or add a header with a column \"id\"", line, len(ids))
	case len(ids) == 0:
		return Entry{ID: AnonymousIDPrefix + addresses[0].String(), Address: addresses[0]}, nil
	default:
		return Entry{ID: ids[0], Address: addresses[0]}, nil
	}
}

// splitFields parses line as CSV. The delimiter is the first comma, semicolon or
// tab outside quotation marks, or else white space.
func splitFields(line string) ([]string, error) {
	delimiter, isQuoted := ' ', false
	for _, character := range line {
		if isQuoted = isQuoted != (character == '"'); !isQuoted && strings.ContainsRune(",;\t", character) {
			delimiter = character
			break
		}
	}
	if delimiter == ' ' {
		line = strings.ReplaceAll(line, "\u00a0", " ")
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = delimiter, true
	fields, err := reader.Read()
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, err
}
