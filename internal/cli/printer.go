package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// maxListedCount is how many entries of a list a summary shows.
const maxListedCount = 10

// printer writes lines and aligned tables for a terminal. It replaces control
// characters, which text from a peer or a file could contain.
type printer struct {
	table *tabwriter.Writer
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
	text := &printer{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)}
	format(text)
	return cmp.Or(text.table.Flush(), buffer.Flush())
}

// printRow prints cells, aligned with those of the adjacent rows.
func (p *printer) printRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = strings.Map(replaceControlCharacter, fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(p.table, strings.TrimRight(strings.Join(texts, "\t"), "\t")) // printResult reports a write error.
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
