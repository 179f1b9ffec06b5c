package cli

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

const (
	cellsPerRow = 32
	// siteSymbols ends with the symbol that all further sites share.
	siteSymbols = "ABCDEFGHIJKLMNOPQRSTUVWXYZ*"
)

func (app *application) newMapCommand() *cobra.Command {
	return &cobra.Command{
		Use: "map", Short: "Draw the block, by site and use", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := postAndPrint(command.Context(), app, api.UsagePath, nil, printUsageMap)
			return err
		},
	}
}

// printUsageMap draws each cell as two characters. The first is the site's symbol
// where a row starts or the site changes, so that a site's run reads as one bar chart.
func printUsageMap(text *printer, usage api.Usage) {
	allocatedBySite := map[string]int{}
	for _, cell := range usage.Cells {
		allocatedBySite[cell.Site] = 0
	}
	maps.Copy(allocatedBySite, usage.AllocatedBySite)
	sites := slices.Sorted(maps.Keys(allocatedBySite))
	getSymbol := func(site string) string {
		return string(siteSymbols[min(slices.Index(sites, site), len(siteSymbols)-1)])
	}

	for _, row := range splitRows(usage.Cells) {
		var cellsText strings.Builder
		for index, cell := range row {
			level := drawLevel(cell, usage.CellSize)
			if index == 0 || row[index-1].Site != cell.Site {
				cellsText.WriteString(getSymbol(cell.Site) + level)
			} else {
				cellsText.WriteString(level + level)
			}
		}
		text.printRow(row[0].First, cellsText.String())
	}
	text.printRow()
	text.printLinef("Two characters are %s: · none allocated, ▁ to █ the allocated share, ? owner unreached.", formatQuantity(usage.CellSize, "address"))
	text.printLinef("A letter starts the part that a site mostly owns:")
	for _, site := range sites {
		text.printRow("", getSymbol(site), site, formatCount(allocatedBySite[site])+" allocated")
	}
	if len(usage.Unreached) > 0 {
		text.printLinef("%s did not answer.", formatQuantity(len(usage.Unreached), "host"))
	}
}

// splitRows starts a row at each block.
func splitRows(cells []api.UsageCell) (rows [][]api.UsageCell) {
	for _, cell := range cells {
		if len(rows) == 0 || cell.StartsAddedBlock || len(rows[len(rows)-1]) == cellsPerRow {
			rows = append(rows, nil)
		}
		rows[len(rows)-1] = append(rows[len(rows)-1], cell)
	}
	return rows
}

func drawLevel(cell api.UsageCell, cellSize int) string {
	if 2*cell.UnknownCount > cellSize {
		return "?"
	}
	levels := []rune("·▁▂▃▄▅▆▇█")
	return string(levels[(cell.AllocatedCount*(len(levels)-1)+cellSize-1)/cellSize])
}
