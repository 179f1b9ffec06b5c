package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
)

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, syncLog SyncLog) *Membership {
	m := &Membership{
		process:    process{environment: environment, network: network, replica: state},
		identity:   new(identityKeeper),
		staleness:  new(staleDetector),
		admission:  new(admitter),
		exports:    new(exporter),
		leaver:     new(leaver),
		health:     new(healthTracker),
		founder:    new(domainFounder),
		freezer:    new(freezer),
		poller:     new(poller),
		waitList:   new(waitList),
		commands:   new(commandChecker),
		reporter:   new(reporter),
		reclaimer:  new(reclaimer),
		domains:    new(domainTable),
		storage:    new(storageWatch),
		machineIDs: new(machineIDIndex),
	}
	p := &m.process
	p.isRunning, p.isSuspected = m.isRunning, m.health.isSuspected
	p.replies = &replyQueue{process: p, syncLog: syncLog}
	m.unreported = &unreportedAddresses{process: p}
	*m.identity = identityKeeper{process: p, staleness: m.staleness, exports: m.exports, unreported: m.unreported}
	*m.staleness = staleDetector{process: p, identity: m.identity, exports: m.exports}
	*m.admission = admitter{process: p, identity: m.identity, domains: m.domains}
	*m.exports = exporter{process: p, identity: m.identity, domains: m.domains, waitList: m.waitList}
	*m.leaver = leaver{process: p, identity: m.identity, commands: m.commands, reporter: m.reporter, domains: m.domains, freezer: m.freezer, poller: m.poller, exports: m.exports, waitList: m.waitList}
	*m.health = healthTracker{process: p, domains: m.domains, storage: m.storage}
	*m.founder = domainFounder{process: p, identity: m.identity, poller: m.poller, freezer: m.freezer}
	*m.freezer = freezer{process: p}
	*m.poller = poller{process: p, identity: m.identity, storage: m.storage, domains: m.domains}
	*m.waitList = waitList{process: p}
	*m.commands = commandChecker{process: p, identity: m.identity, reporter: m.reporter, poller: m.poller, waitList: m.waitList}
	*m.reporter = reporter{process: p, domains: m.domains, health: m.health, freezer: m.freezer, identity: m.identity, storage: m.storage, machineIDs: m.machineIDs}
	*m.reclaimer = reclaimer{process: p, commands: m.commands, poller: m.poller, freezer: m.freezer, waitList: m.waitList, domains: m.domains, reporter: m.reporter}
	*m.domains = domainTable{process: p, freezer: m.freezer}
	*m.storage = storageWatch{process: p, expiries: make(map[hostid.Node]time.Duration), unrelayed: make(map[hostid.Node]bool)}
	*m.machineIDs = machineIDIndex{process: p}
	m.storage.announceTask, m.storage.relayTask = env.NewTask(environment, m.storage.announceFailure), env.NewTask(environment, m.storage.relayFailures)
	m.domains.byID, m.domains.createDomain = make(map[hostid.Domain]*domain), m.createDomain
	m.releases = &releaser{process: p, domains: m.domains}
	m.health.suspects = make(map[hostid.Node]*suspect)
	m.founder.foundings = make(map[string]bool)
	m.poller.queries = query.NewClient[LivenessAnswer](environment, network, messaging.KindLivenessRequest)
	m.poller.polls = make(map[uint64]*LivenessPoll)
	m.admission.retry = m.newRetry(admissionRetryDelay, m.admission.requestAdmission)
	m.exports.task = m.newTask(m.exports.sendDueExports)
	m.registerHandlers()
	m.splitQueries = newSplitQueries(m)
	network.Subscribe(messaging.Observer{Connected: m.handleConnected, Synchronized: m.handleSynchronized, ReachabilityChanged: m.health.handleReachabilityChange})
	state.SubscribeAt(replica.StageMembership, m.handleChange)
	return m
}

func (m *Membership) createDomain(id hostid.Domain) *domain {
	d := &domain{
		voter:       new(voter),
		responder:   new(responder),
		scheduler:   new(scheduler),
		coordinator: new(coordinator),
		notices:     new(notifier),
		hook:        new(hookCaller),
		split:       new(splitDetector),
	}
	scope := domainScope{&m.process, id}
	*d.voter = voter{domainScope: scope, identity: m.identity, scheduler: d.scheduler}
	*d.responder = responder{domainScope: scope, waves: make(map[waveID]*wave), identity: m.identity, voter: d.voter, scheduler: d.scheduler, health: m.health, unreported: m.unreported}
	*d.scheduler = scheduler{domainScope: scope, freezer: m.freezer, voter: d.voter, coordinator: d.coordinator, notices: d.notices, machineIDs: m.machineIDs}
	*d.coordinator = coordinator{domainScope: scope, scheduler: d.scheduler, voter: d.voter, storage: m.storage, split: d.split}
	*d.notices = notifier{domainScope: scope, identity: m.identity, scheduler: d.scheduler, health: m.health, split: d.split}
	*d.hook = hookCaller{domainScope: scope, identity: m.identity, domains: m.domains, storage: m.storage, machineIDs: m.machineIDs}
	*d.split = splitDetector{domainScope: scope, poller: m.poller, queries: m.splitQueries, storage: m.storage}
	d.scheduler.task = m.newTask(d.scheduler.startRoundIfNeeded)
	d.scheduler.releases = m.releases
	d.scheduler.hookAnswers = make(map[epoch.HookAnswer]time.Duration)
	d.scheduler.evidence = make(map[hostid.ID]heldEvidence)
	d.notices.retry = m.newRetry(noticeRetryDelay, d.notices.sendNotice)
	d.notices.descriptionTask = m.newTask(d.notices.requestDescription)
	d.notices.reportTask = m.newTask(d.notices.reportUnreachable)
	d.notices.countRound = &countRoundRequester{domainScope: scope, identity: m.identity, notices: d.notices}
	d.notices.countRound.task = m.newTask(d.notices.countRound.sendRequest)
	d.notices.declarations = make(map[hostid.ID]time.Duration)
	d.split.task = m.newTask(d.split.pollVoters)
	d.hook.task, d.hook.fenceHook = m.newTask(d.hook.runFenceHook), &m.fenceHook
	return d
}
