package simulator

// foundingToken implements bootstrap.Token. Like a file beside the key, it outlasts the data directory.
type foundingToken struct{ host *Host }

func (t foundingToken) IsPresent() bool { return !t.host.LacksToken }
func (t foundingToken) IsValid() bool   { return t.IsPresent() }
func (t foundingToken) Delete()         { t.host.LacksToken = true }
func (foundingToken) RecordUse()        {}
