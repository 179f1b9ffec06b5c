package membership

import "ringlet/internal/core/hostid"

// These messages implement messaging.DomainMessage. A host can vote in hundreds of domains,
// so naming all their epochs would make the cost of one round in each grow quadratically.

func (m writeRequest) GetDomain() hostid.Domain         { return m.Header.Domain }
func (m writeAcknowledgement) GetDomain() hostid.Domain { return m.Header.Domain }
func (m poll) GetDomain() hostid.Domain                 { return m.Header.Domain }
func (m answer) GetDomain() hostid.Domain               { return m.Header.Domain }
func (m answerBatch) GetDomain() hostid.Domain          { return m.Header.Domain }
func (m acceptance) GetDomain() hostid.Domain           { return m.Header.Domain }
func (m heartbeat) GetDomain() hostid.Domain            { return m.Header.Domain }
