package packaging

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// page holds the link destinations and the heading anchors of a Markdown file.
type page struct{ links, anchors []string }

func parsePage(t *testing.T, path string) (parsed page) {
	markdown := goldmark.New(goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	document := markdown.Parser().Parse(text.NewReader([]byte(readFile(t, path))))
	require.NoError(t, ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Heading:
			anchor, _ := node.AttributeString("id")
			parsed.anchors = append(parsed.anchors, string(anchor.([]byte)))
		}
		return ast.WalkContinue, nil
	}))
	return parsed
}

// checkLinks checks every relative link and anchor of the manual and the journal in root.
func checkLinks(t *testing.T, root string) {
	names := []string{"README.md", "CHANGELOG.md"}
	for _, directory := range []string{"docs", "journal"} {
		require.NoError(t, fs.WalkDir(os.DirFS(root), directory, func(name string, _ fs.DirEntry, err error) error {
			if filepath.Ext(name) == ".md" {
				names = append(names, name)
			}
			return err
		}))
	}
	pages := map[string]page{}
	for _, name := range names {
		pages[name] = parsePage(t, filepath.Join(root, name))
	}
	require.NotEmpty(t, pages["README.md"].links)
	for name, source := range pages {
		for _, link := range source.links {
			destination, err := url.Parse(link)
			require.NoError(t, err, name)
			if destination.IsAbs() {
				continue
			}
			target := name
			if destination.Path != "" {
				target = filepath.Join(filepath.Dir(name), destination.Path)
			}
			_, err = fs.Stat(os.DirFS(root), target)
			if assert.NoError(t, err, "%s links to %s", name, link) && destination.Fragment != "" {
				assert.Contains(t, pages[target].anchors, destination.Fragment, "%s links to %s", name, link)
			}
		}
	}
}

// listMatches returns the first group of each match of pattern in content. It requires a match.
func listMatches(t *testing.T, pattern, content string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(content, -1) {
		groups = append(groups, match[1])
	}
	require.NotEmpty(t, groups, pattern)
	return groups
}

func readManualPage(t *testing.T, name string) string {
	return readFile(t, getSourcePath(t, filepath.Join("docs", name)))
}

func TestManualLinksResolve(t *testing.T) {
	checkLinks(t, getSourcePath(t, "."))
}

func TestRunbookNamesEveryAlert(t *testing.T) {
	alerts := listMatches(t, `alert: (\w+)`, readFile(t, getSourcePath(t, "packaging/prometheus/alerts.yml")))
	require.ElementsMatch(t, alerts, listMatches(t, "`(Ringlet\\w+)`", readManualPage(t, "runbook.md")))
}

func TestEveryAlertLinksToAHeadingOfTheManual(t *testing.T) {
	rules := readFile(t, getSourcePath(t, "packaging/prometheus/alerts.yml"))
	links := regexp.MustCompile(`runbook_url: file:///usr/share/doc/ringlet/docs/(\S+)#(\S+)`).FindAllStringSubmatch(rules, -1)
	require.Len(t, links, len(listMatches(t, `alert: (\w+)`, rules)))
	for _, link := range links {
		require.Regexp(t, `(?im)^#+ `+regexp.MustCompile("-").ReplaceAllString(link[2], ".")+`\??$`, readManualPage(t, link[1]))
	}
}

func TestReferenceMatchesTheExecutable(t *testing.T) {
	ringlet := buildDaemon(t)

	t.Run("commands", func(t *testing.T) {
		reference := readManualPage(t, "reference/commands.md")
		for _, name := range listMatches(t, `(?m)^  ([a-z-]+) +[A-Z]`, runCommand(t, "", ringlet, "--help")) {
			isListed := regexp.MustCompile("(?m)^\\|[^|]*`" + name + "[ `]").MatchString(reference)
			assert.True(t, isListed || name == "help", "the table lacks the command %s", name)
		}
	})

	t.Run("settings", func(t *testing.T) {
		reference := readManualPage(t, "reference/configuration.md")
		help, _, _ := strings.Cut(runCommand(t, "", ringlet, "daemon", "--help"), "Global Flags")
		settings := append(listMatches(t, `(?m)^ {6}--([a-z-]+)`, help), "runtime-dir")
		assert.ElementsMatch(t, settings, listMatches(t, "(?m)^\\| `([a-z][a-z-]+)` \\|", reference))
		chartSettings := strings.Fields(readFile(t, getSourcePath(t, "packaging/kubernetes/chart/files/settings.txt")))
		assert.ElementsMatch(t, append(settings, "config"), chartSettings)
		for _, match := range regexp.MustCompile(`--([a-z-]+) .*\(default "?([^":)][^")]*)"?\)`).FindAllStringSubmatch(help, -1) {
			row := "| `" + match[1] + "` | `" + strings.Replace(match[2], "m0s", "m", 1) + "` |"
			assert.True(t, strings.Contains(reference, row), "no row starts with %s", row)
		}
	})

	t.Run("metrics", func(t *testing.T) {
		exported := listMatches(t, `(?m)^# HELP (\w+)`, scrapeMetrics(t, startCluster(t, ringlet, "RINGLET_CIDR=10.32.0.0/24")))
		table, _, _ := strings.Cut(readManualPage(t, "reference/metrics.md"), "|\n\n")
		assert.ElementsMatch(t, exported, listMatches(t, "`((?:ringlet|process)_\\w+)", table))
	})
}

// A member list can lack a machine that exists, and lists those in repair.
func TestRunbookDerivesNoEvidenceFromAMemberList(t *testing.T) {
	runbook := readManualPage(t, "runbook.md")
	require.Contains(t, runbook, "ringlet recover --inventory-command")
	require.NotRegexp(t, `(ringlet members|kubectl get nodes?)( +-[-\w=]+( +\w+)?)* *[|>)]`, runbook)
}

func TestJournalIndexListsEveryDecision(t *testing.T) {
	paths, err := filepath.Glob(getSourcePath(t, "journal/*.md"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	links := parsePage(t, getSourcePath(t, "journal/README.md")).links
	for _, path := range paths {
		if name := filepath.Base(path); name != "README.md" {
			assert.Contains(t, links, name)
		}
	}
}

// An earlier release's section has upgrade steps too, so a stale link still resolves.
func TestRunbookLinksToTheUpgradeStepsOfTheNewestRelease(t *testing.T) {
	newestRelease := strings.Split(readManualPage(t, "../CHANGELOG.md"), "\n## ")[1]
	heading := listMatches(t, `(?m)^### (.*)$`, newestRelease)[0]
	expected := strings.ToLower(strings.ReplaceAll(heading, " ", "-"))
	require.Equal(t, []string{expected}, listMatches(t, `\[upgrade steps\]\(\.\./CHANGELOG\.md#(.*?)\)`, readManualPage(t, "runbook.md")))
}
