package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringlet/internal/advice"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

var (
	suggestionPattern = regexp.MustCompile("`ringlet ([^`]+)`")
	// placeholderPattern matches an upper-case placeholder and a format verb.
	placeholderPattern = regexp.MustCompile(`\b[A-Z]{2,}\b(\.\.\.)?|%(\[\d\])?[svqd]`)
	// offlineCommands act without the daemon, so the test only parses them.
	offlineCommands = []string{"daemon", "keygen", "key", "reset", "adopt-state", "fence-hook"}
)

// visitShippedSource calls visit for every syntax node of the packages under root, except test code.
func visitShippedSource(t *testing.T, root string, visit func(path string, node ast.Node)) {
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/testing/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			visit(path, node)
		}
		return nil
	}))
}

// A suggested command passes if nothing but the missing daemon stops it.
func TestEverySuggestedCommandWorksAsPrinted(t *testing.T) {
	t.Parallel()
	pathsBySuggestion := map[string][]string{}
	visitShippedSource(t, "..", func(path string, node ast.Node) {
		if literal, isLiteral := node.(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
			text, err := strconv.Unquote(literal.Value)
			require.NoError(t, err)
			for _, match := range suggestionPattern.FindAllStringSubmatch(text, -1) {
				pathsBySuggestion[match[1]] = append(pathsBySuggestion[match[1]], path)
			}
		}
	})
	require.Contains(t, pathsBySuggestion, "block add CIDR")
	directory := t.TempDir()
	listPath, programPath := filepath.Join(directory, "list"), filepath.Join(directory, "program")
	require.NoError(t, os.WriteFile(listPath, []byte("10.32.0.9 web\n"), 0o600))
	require.NoError(t, os.WriteFile(programPath, []byte("#!/bin/sh\necho a-1\n"), 0o700))
	values := map[string]string{"PATH": listPath, "FILE": listPath, "PROGRAM": programPath, "DURATION": "1ms"}
	for suggestion, paths := range pathsBySuggestion {
		t.Run(suggestion, func(t *testing.T) {
			t.Parallel()
			arguments := strings.Fields(placeholderPattern.ReplaceAllStringFunc(suggestion, func(placeholder string) string { return cmp.Or(values[placeholder], "10.32.0.9") }))
			command, remaining, err := new(application).newRootCommand().Find(arguments)
			require.NoError(t, err, paths)
			if err = command.ParseFlags(remaining); errors.Is(err, pflag.ErrHelp) {
				return
			}
			require.NoError(t, errors.Join(err, command.ValidateArgs(command.Flags().Args())), paths)
			if slices.Contains(offlineCommands, arguments[0]) || slices.Contains(arguments, "--runtime") {
				return
			}
			var output bytes.Buffer
			Run(t.Context(), append(arguments, "--runtime-dir", directory, "--config", os.DevNull), strings.NewReader(""), &output, &output)
			require.Contains(t, output.String(), "cannot reach the daemon", paths)
		})
	}
}

func TestEveryCauseHasAdvice(t *testing.T) {
	causeCount, rowCount := 0, 0
	visitShippedSource(t, "../advice", func(_ string, node ast.Node) {
		if constant, isValue := node.(*ast.ValueSpec); isValue && fmt.Sprint(constant.Type) == "Cause" {
			causeCount++
			require.NotEmpty(t, advice.Cause(strings.Trim(constant.Values[0].(*ast.BasicLit).Value, `"`)).NextStep(), constant.Names)
		} else if _, isTableRow := node.(*ast.KeyValueExpr); isTableRow {
			rowCount++
		}
	})
	require.Positive(t, causeCount)
	require.Equal(t, causeCount, rowCount)
}

func TestProtocolNamesNoCommand(t *testing.T) {
	for _, root := range []string{"../core", "../protocol"} {
		visitShippedSource(t, root, func(path string, node ast.Node) {
			if literal, isLiteral := node.(*ast.BasicLit); isLiteral {
				require.NotContains(t, literal.Value, "ringlet ", "%s must take the command from package advice", path)
			}
		})
	}
}
