package importer

import (
	"encoding/csv"
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Names of columns, in lower case and in order of preference.
var (
	addressColumnNames = []string{"ipv4", "ipv4 address", "ip", "ips", "ip address", "pod ip", "address", "networks"}
	idColumnNames      = []string{"id", "container id", "container", "workload", "name", "pod", "endpoint"}
)

// alignedCell matches a cell of a table whose columns are at least two spaces apart.
var alignedCell = regexp.MustCompile(`\S+( \S+)*`)

// header describes the columns of a table.
type header struct {
	lineCount int
	names     []string
	// delimiter is a space for aligned columns.
	delimiter rune
	// starts holds the character index of each aligned column.
	starts []int
}

// readLine takes line for the header, unless an earlier one names an address column.
func (h *header) readLine(line string) {
	h.lineCount++
	candidate := header{lineCount: h.lineCount, delimiter: findDelimiter(line)}
	line = strings.ToLower(line)
	if cells := alignedCell.FindAllStringIndex(line, -1); candidate.delimiter == ' ' && len(cells) > 1 {
		for _, cell := range cells {
			candidate.names = append(candidate.names, line[cell[0]:cell[1]])
			candidate.starts = append(candidate.starts, utf8.RuneCountInString(line[:cell[0]]))
		}
	} else {
		candidate.names, _ = splitFields(line, candidate.delimiter)
	}
	if h.findColumn(addressColumnNames...) < 0 || candidate.findColumn(addressColumnNames...) >= 0 {
		*h = candidate
	}
}

// findColumn returns the index of the first of names that the table has, or -1.
func (h *header) findColumn(names ...string) int {
	for _, name := range names {
		if index := slices.Index(h.names, name); index >= 0 {
			return index
		}
	}
	return -1
}

// splitCells returns one cell for each column, or nil if line does not fit the header.
func (h *header) splitCells(line string) []string {
	if len(h.names) < 2 {
		return nil
	}
	if h.starts != nil {
		if cells := h.cutAtColumns(line); cells != nil {
			return cells
		}
		if cells := alignedCell.FindAllString(line, -1); len(cells) == len(h.names) {
			return cells
		}
	}
	if cells, _ := splitFields(line, h.delimiter); len(cells) == len(h.names) {
		return cells
	}
	return nil
}

// cutAtColumns returns nil unless every cell of line is empty or starts at its column.
func (h *header) cutAtColumns(line string) []string {
	if strings.ContainsRune(line, '\t') {
		return nil
	}
	rest, cells := []rune(line), make([]string, len(h.starts))
	for index, start := range slices.Backward(h.starts) {
		if start >= len(rest) {
			continue
		}
		cells[index] = strings.TrimSpace(string(rest[start:]))
		if cells[index] != "" && (rest[start] == ' ' || (start > 0 && rest[start-1] != ' ')) {
			return nil
		}
		rest = rest[:start]
	}
	return cells
}

// findDelimiter returns the first comma, semicolon, tab or bar outside quotation marks, or else a space.
func findDelimiter(line string) rune {
	isQuoted := false
	for _, character := range strings.TrimSpace(line) {
		if isQuoted = isQuoted != (character == '"'); !isQuoted && strings.ContainsRune(",;\t|", character) {
			return character
		}
	}
	return ' '
}

// splitFields parses line as CSV.
func splitFields(line string, delimiter rune) ([]string, error) {
	if delimiter == ' ' {
		line = strings.TrimSpace(strings.ReplaceAll(line, "\u00a0", " "))
	}
	reader := csv.NewReader(strings.NewReader(line))
	// An empty cell between two tabs is no leading space.
	reader.Comma, reader.TrimLeadingSpace = delimiter, delimiter != '\t'
	fields, err := reader.Read()
	if err != nil {
		return nil, errors.New("has a misplaced quotation mark")
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, nil
}
