# N122: a wrong `apiServer` passed a rollout

**Found.** A model acting as a tester found it. The rollout completed, and no new node could join afterwards.

**Cause.** Each new pod fell back to the node's saved settings.

**Fix.** A pod replaces a running daemon only after it has read its settings from the API server. A restart still needs none.

**Test.** `TestUpgradeThatOnlyKubernetesShowsToBeBadHalts`.

**Cost.** A failed request delays that node's upgrade by 30 s or more.
