package treasury

// Requesters returns the names of all who have ever been the treasury's requesters. A new one comes last.
func (a Account) Requesters() []string { return a.rules.Requesters() }
