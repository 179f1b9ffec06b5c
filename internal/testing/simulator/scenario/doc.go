// Package scenario holds scripted tests of whole clusters on the simulator.
//
// A test's label says where its sequence comes from: U, a way in which Weave
// Net's allocator loses safety; S, a fault that operators of other allocators
// have reported; M, a near miss of one of Ringlet's own rules.
package scenario
