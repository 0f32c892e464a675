package replica

// turnedAway says which calls the group can't take until the ledger is back, as a clause to add to a stall's reason.
// Until a signer has read the ledger it can't tell a restart from a restore, so those calls must wait.
func (d *diagnosis) turnedAway() string {
	sure := d.standing.Sure()
	if d.follower.Status().Cleared {
		sure = sure.With(d.self)
	}
	const since = "; too few signers have read it since they started, so until it is back "
	const statuses = "the statuses of unconfirmed requests can't be read"
	unread := sure.Len() < d.cfg.Charter.Quorum() && d.plan.Status().Overview.InFlight > 0
	switch {
	case !d.readiness.mayAdmit() && unread:
		return since + "no new request is taken, and " + statuses
	case !d.readiness.mayAdmit():
		return since + "no new request is taken"
	case unread:
		return since + statuses
	}
	return ""
}
