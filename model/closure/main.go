// Command closure searches every state of a bounded model of domain closure, with one address.
// It runs the lines of checks.txt that match PATTERN, by default those marked as quick.
//
//	go run ./model/closure [-trace] [PATTERN]
//
// docs/internals/closure.md has the rules, and says what the model omits.
package main

import (
	"cmp"
	_ "embed"
	"flag"
	"fmt"
	"log"
	"regexp"
	"strings"
)

//go:embed checks.txt
var checkList string

// check is one line of checks.txt.
type check struct {
	duration, configuration string
	recordCount             int
	removedRule, expected   string
}

// searchModel returns the name of the first violation, or else "safe" or "live".
func (c check) searchModel(needsTrace bool) (result string, stateCount int) {
	switch c.configuration {
	case "plan":
		return searchSmallModel(c.removedRule, planState.listSuccessors, planState.findViolation)
	case "names":
		return searchSmallModel(c.removedRule, nameState.listSuccessors, nameState.findViolation)
	}
	m := configurations[c.configuration]
	if m == nil {
		return "unknown_configuration", 0
	}
	m.removedRule, m.recordCount = c.removedRule, c.recordCount
	needsLiveness := c.expected == "live" || c.expected == "stranded"
	switch failure, stateCount := m.searchStates(needsTrace, needsLiveness); {
	case failure != nil:
		failure.trace.printTrace()
		return failure.violation, stateCount
	case needsLiveness:
		return "live", stateCount
	default:
		return "safe", stateCount
	}
}

func runChecks(pattern *regexp.Regexp, needsTrace bool) error {
	checkCount, failureCount := 0, 0
	for line := range strings.Lines(checkList) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' || !pattern.MatchString(line) {
			continue
		}
		var c check
		if _, err := fmt.Sscan(line, &c.duration, &c.configuration, &c.recordCount, &c.removedRule, &c.expected); err != nil {
			return fmt.Errorf("line %q of checks.txt: %w", line, err)
		}
		checkCount++
		result, stateCount := c.searchModel(needsTrace)
		verdict := "ok"
		if result != c.expected {
			verdict = "FAIL"
			failureCount++
		}
		fmt.Printf("%-4s %-12s %d records  %-26s %-16s %9d states\n", verdict, c.configuration, c.recordCount, c.removedRule, result, stateCount)
	}
	switch {
	case checkCount == 0:
		return fmt.Errorf("no line of checks.txt matches %q", pattern)
	case failureCount > 0:
		return fmt.Errorf("%d of %d model checks failed", failureCount, checkCount)
	}
	return nil
}

func main() {
	needsTrace := flag.Bool("trace", false, "print the steps that lead to each violation")
	flag.Parse()
	pattern, err := regexp.Compile(cmp.Or(flag.Arg(0), "^quick"))
	if err == nil {
		err = runChecks(pattern, *needsTrace)
	}
	if err != nil {
		log.Fatal(err)
	}
}
