// Package scenario holds scripted tests of whole clusters on the simulator.
//
// A scenario that is a plain sequence of steps is a text file in testdata;
// text_test.go defines its commands. One that needs loops, message filters or
// a host's internal state is a Go function.
package scenario
