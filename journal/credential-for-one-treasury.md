# An operator's credential for one treasury read all

An independent tester of the API's guards read another treasury's ids, payees and balance with it.

**Cause.** The gate verified what a credential was signed for, and then forgot it.

**Fix.** The call keeps that. The handover, previews of another treasury, the list of treasuries and txids in explanations need `/all`, once there are several. That is checked again after the read. The Go client signs for `/all` with an operator's key.

**Cost.** An earlier `succession` can't read a group of several. Previews of the group's own changes stay open, so that earlier programs can vote to pause; their objections can show the counts of treasuries and addresses.

**Test.** `TestAnOperatorsCredentialForOneTreasuryReadsNoOther`.
