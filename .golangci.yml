version: "2"
run:
  tests: true
  build-tags: [fixture]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, durationcheck, errorlint, intrange, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    # The direction of imports: docs/internals/architecture.md.
    depguard:
      rules:
        core:
          files: ["**/internal/core/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/protocol, desc: a higher layer}
            - {pkg: ringlet/internal/platform, desc: a higher layer}
            - {pkg: ringlet/internal/api, desc: a higher layer}
            - {pkg: ringlet/internal/runtime, desc: a higher layer}
            - {pkg: ringlet/internal/daemon, desc: a higher layer}
            - {pkg: ringlet/internal/cli, desc: a higher layer}
            - {pkg: "os$", desc: inject it through core/env}
            - {pkg: "net$", desc: inject it through core/env}
            - {pkg: "net/http", desc: inject it through core/env}
            - {pkg: "syscall", desc: inject it through core/env}
            - {pkg: "crypto/rand", desc: inject it through core/env}
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/platform, desc: inject it through core/env}
            - {pkg: ringlet/internal/api/, desc: a higher layer}
            - {pkg: ringlet/internal/runtime, desc: a higher layer}
            - {pkg: ringlet/internal/daemon, desc: a higher layer}
            - {pkg: ringlet/internal/cli, desc: a higher layer}
            - {pkg: "os$", desc: inject it through core/env}
            - {pkg: "net$", desc: inject it through core/env}
            - {pkg: "net/http", desc: inject it through core/env}
            - {pkg: "syscall", desc: inject it through core/env}
            - {pkg: "crypto/rand", desc: inject it through core/env}
        platform:
          files: ["**/internal/platform/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/protocol, desc: a higher layer}
            - {pkg: ringlet/internal/api, desc: a higher layer}
            - {pkg: ringlet/internal/runtime, desc: a higher layer}
            - {pkg: ringlet/internal/daemon, desc: a higher layer}
            - {pkg: ringlet/internal/cli, desc: a higher layer}
        api:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/protocol, desc: a higher layer}
            - {pkg: ringlet/internal/runtime, desc: a higher layer}
            - {pkg: ringlet/internal/daemon, desc: a higher layer}
            - {pkg: ringlet/internal/cli, desc: a higher layer}
        runtime:
          files: ["**/internal/runtime/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/daemon, desc: a higher layer}
            - {pkg: ringlet/internal/cli, desc: a higher layer}
        daemon:
          files: ["**/internal/daemon/**", "!$test"]
          deny:
            - {pkg: ringlet/internal/cli, desc: a higher layer}
        shipped:
          files: ["**/internal/**", "**/cmd/ringlet/**", "**/cmd/ringlet-ipam/**", "**/cmd/ringlet-veth/**", "**/cmd/ringlet-kubernetes/**", "!**/internal/testing/**", "!**/*test/*.go", "!$test"]
          deny:
            - {pkg: ringlet/internal/testing, desc: no test code ships}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
