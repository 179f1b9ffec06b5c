package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// maxListedCount is how many entries of a list a summary shows.
const maxListedCount = 10

// printer writes lines and aligned tables for a terminal. It replaces control
// characters, which text from a peer or a file could contain.
type printer struct {
	table *tabwriter.Writer
	// row and cell are buffers that printRow reuses.
	row, cell []byte
}

// printResult prints result as one line of JSON with --json, and calls format otherwise.
func (app *application) printResult(result any, format func(text *printer)) error {
	app.hasPrintedResult = true
	if app.usesJSON {
		encoder := json.NewEncoder(app.output)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	buffer := bufio.NewWriter(app.output)
	text := &printer{table: tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)}
	format(text)
	return cmp.Or(text.table.Flush(), buffer.Flush())
}

// printRow prints cells, aligned with those of the adjacent rows.
func (p *printer) printRow(cells ...any) {
	p.row = p.row[:0]
	for _, cell := range cells {
		p.cell = fmt.Append(p.cell[:0], cell)
		for _, character := range string(p.cell) {
			p.row = utf8.AppendRune(p.row, replaceControlCharacter(character))
		}
		p.row = append(p.row, '\t')
	}
	_, _ = p.table.Write(append(bytes.TrimRight(p.row, "\t"), '\n')) // printResult reports a write error.
}

func (p *printer) printLinef(format string, arguments ...any) {
	p.printRow(fmt.Sprintf(format, arguments...))
}

// printSection prints a title and the first maxListedCount entries, unless there are none.
func printSection[Entry any](text *printer, title string, entries []Entry, printEntry func(Entry)) {
	if len(entries) == 0 {
		return
	}
	text.printRow()
	text.printLinef("%s (%s)", title, formatCount(len(entries)))
	for _, entry := range entries[:min(len(entries), maxListedCount)] {
		printEntry(entry)
	}
	if len(entries) > maxListedCount {
		text.printLinef("  and %s more; --json lists them", formatCount(len(entries)-maxListedCount))
	}
}

func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

// formatCount groups the digits of a non-negative count in threes.
func formatCount(count int) string {
	if count < 1000 {
		return strconv.Itoa(count)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}

// formatQuantity returns count and noun, which has a regular plural.
func formatQuantity(count int, noun string) string {
	switch {
	case count == 1:
	case strings.HasSuffix(noun, "s"):
		noun += "es"
	default:
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

func formatShare(count, total int) string {
	return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(max(total, 1)))
}
