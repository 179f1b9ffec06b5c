package advice

// CauseVerificationPending means that a rebooted host still waits for its peers. The wait ends by itself.
const CauseVerificationPending Cause = "verification_pending"
