# Scenarios as text

The scripted scenarios were Go functions on a small fixture. The question was whether a script language, like that of raft's `testdata`, makes them shorter without losing an assertion.

```go
func TestMinorityExportStaysUnpublished(t *testing.T) {
	runWithTransferDriver(t, 4, 4, func(d *transferDriver) {
		donor, recipient, span := d.startMinorityExport()
		d.RunFor(settleTime)
		d.reclaimHost(d.a[0], donor)
		d.False(hasAdopted(recipient, span))
	})
}
```

```
sites 4 4
isolate a-3,b-3
transfer a-3 b-3
run
destroy-and-reclaim a-0 a-3
! has-adopted b-3
```

| Option | Outcome |
|---|---|
| Expected output after each command, as in raft | Not built. Each scenario runs under eight seeds, whose traces differ, and a recorded trace would change with every timer. |
| A language for all scenarios | Not built. The others loop, hold messages back, or compare internal state across steps. The language would need variables and closures, or a command per test. |
| One command per line, for the plain sequences | Chosen, for 14 scenarios. |

| | Go | Text |
|---|---|---|
| The 14 scenarios, without comments | 189 lines, 6,867 bytes | 137 lines, 2,106 bytes |
| The package, with the interpreter's 163 lines | 1,684 lines, 57,979 bytes | 1,764 lines, 58,212 bytes |

So each scenario is shorter, and the package is not: the interpreter costs what these 14 save. The text also loses the names `donor` and `recipient`. The gain is that a further scenario takes about 150 bytes.

Each converted scenario gave the same trace as its Go function, byte for byte, under all eight seeds. A failed line does not end a script. The mutation runs count only the simulator's violations, and a mutant must reach its violation even after an unexpected step.

The first version read the files from the working directory. `go test` passed, but the mutation runs start the executable elsewhere and found no scenario. The random schedules still caught the first affected mutants, which nearly hid it. The files are now embedded, and all 44 ring and membership mutants are detected, 17 of them first by a text scenario.
