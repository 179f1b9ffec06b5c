package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/health"
)

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, syncLog SyncLog) *Membership {
	m := &Membership{
		process:     process{environment: environment, network: network, replica: state},
		identity:    new(identityKeeper),
		staleness:   new(staleDetector),
		admission:   new(admitter),
		exports:     new(exporter),
		leaver:      new(leaver),
		delegator:   new(delegator),
		unreachable: new(unreachableReporter),
		founder:     new(domainFounder),
		freezer:     new(freezer),
		waitList:    new(waitList),
		domains:     new(domainTable),
		machineIDs:  new(machineIDIndex),
	}
	p := &m.process
	p.isRunning, p.health = m.IsRunning, health.New(environment, network, state, m)
	p.replies = &replyQueue{process: p, syncLog: syncLog}
	m.relay = &writeRelay{
		process: p, held: map[relayedRequest]*heldAcknowledgements{},
		unansweredCounts: map[hostid.Node]int{}, acknowledged: map[relayedRequest]paxos.NodeSet{},
	}
	m.unreported = &unreportedAddresses{process: p}
	*m.identity = identityKeeper{process: p, staleness: m.staleness, exports: m.exports, unreported: m.unreported}
	*m.staleness = staleDetector{process: p, identity: m.identity, exports: m.exports}
	*m.admission = admitter{process: p, identity: m.identity, domains: m.domains}
	*m.exports = exporter{process: p, identity: m.identity, domains: m.domains, waitList: m.waitList}
	*m.leaver = leaver{process: p, identity: m.identity, member: m, domains: m.domains, freezer: m.freezer, exports: m.exports, waitList: m.waitList, delegator: m.delegator}
	*m.delegator = delegator{process: p, identity: m.identity, domains: m.domains, waitList: m.waitList, acknowledged: map[delegationKey]bool{}}
	m.delegator.retry = m.newRetry(noticeRetryDelay, m.delegator.sendDelegations)
	*m.unreachable = unreachableReporter{process: p, domains: m.domains}
	*m.founder = domainFounder{process: p, identity: m.identity, freezer: m.freezer}
	*m.freezer = freezer{process: p}
	*m.waitList = waitList{process: p, domains: m.domains}
	*m.domains = domainTable{process: p, freezer: m.freezer, identity: m.identity}
	*m.machineIDs = machineIDIndex{process: p, archiver: m.createArchiver()}
	m.domains.byID, m.domains.createDomain = make(map[hostid.Domain]*domain), m.createDomain
	m.releases = &releaser{process: p, domains: m.domains}
	m.unreachable.suspects = make(map[hostid.Node]*suspect)
	m.founder.foundings = make(map[string]bool)
	m.admission.retry = m.newRetry(admissionRetryDelay, m.admission.requestAdmission)
	m.exports.task = m.newTask(m.exports.sendDueExports)
	m.registerHandlers()
	network.Subscribe(messaging.Observer{Connected: m.handleConnected, Synchronized: m.handleSynchronized, ReachabilityChanged: m.unreachable.handleReachabilityChange})
	state.SubscribeAt(replica.StageMembership, m.handleChange)
	return m
}

func (m *Membership) createArchiver() *machineArchiver {
	archiver := &machineArchiver{process: &m.process, domains: m.domains, machineIDs: m.machineIDs}
	archiver.task = m.newTask(archiver.askNextPeer)
	registerHandler(m, messaging.KindArchiveRequest, archiver.handleRequest)
	registerHandler(m, messaging.KindArchiveAnswer, archiver.handleAnswer)
	m.network.Subscribe(messaging.Observer{Synchronized: func(messaging.Peer) {
		if archiver.archivedEpochs == nil {
			archiver.updateArchive()
		}
	}})
	m.replica.Subscribe(func(change replica.Change) {
		if change.Epoch != nil || change.Closures != nil {
			archiver.updateArchive()
		}
	})
	return archiver
}

func (m *Membership) createDomain(id hostid.Domain) *domain {
	d := &domain{
		voter:       new(voter),
		responder:   new(responder),
		scheduler:   new(scheduler),
		coordinator: new(coordinator),
		notices:     new(notifier),
		hook:        new(hookCaller),
	}
	scope := domainScope{&m.process, id}
	*d.voter = voter{domainScope: scope, identity: m.identity, scheduler: d.scheduler, relay: m.relay}
	*d.responder = responder{domainScope: scope, waves: make(map[waveID]*wave), identity: m.identity, voter: d.voter, scheduler: d.scheduler, unreported: m.unreported}
	*d.scheduler = scheduler{domainScope: scope, freezer: m.freezer, voter: d.voter, coordinator: d.coordinator, notices: d.notices, machineIDs: m.machineIDs}
	*d.coordinator = coordinator{domainScope: scope, scheduler: d.scheduler, voter: d.voter}
	*d.notices = notifier{domainScope: scope, identity: m.identity, scheduler: d.scheduler, unreachable: m.unreachable}
	*d.hook = hookCaller{domainScope: scope, identity: m.identity, domains: m.domains, machineIDs: m.machineIDs}
	d.scheduler.task = m.newTask(d.scheduler.startRoundIfNeeded)
	d.scheduler.releases = m.releases
	d.scheduler.hookAnswers = make(map[epoch.HookAnswer]time.Duration)
	d.scheduler.proxies = make(map[hostid.Node]hostid.Node)
	d.scheduler.slowHosts = paxos.NodeSet{}
	d.scheduler.lateWriters = make(map[hostid.Node]time.Duration)
	d.scheduler.evidence = make(map[hostid.ID]heldEvidence)
	d.notices.retry = m.newRetry(noticeRetryDelay, d.notices.sendNotice)
	d.notices.descriptionTask = m.newTask(d.notices.requestDescription)
	d.notices.reportTask = m.newTask(d.notices.reportUnreachable)
	d.notices.countRound = &countRoundRequester{domainScope: scope, identity: m.identity, notices: d.notices}
	d.notices.countRound.task = m.newTask(d.notices.countRound.sendRequest)
	d.notices.declarations = make(map[hostid.ID]time.Duration)
	d.hook.task, d.hook.fenceHook = m.newTask(d.hook.runFenceHook), &m.fenceHook
	return d
}
