// Package plan is the border around a running signer's [treasury.Treasury]: values go in, and values come out.
//
// Even a read changes the plan's caches, so whoever holds the plan must run in step with every epoch. Only a [Runner]
// holds it, and takes four kinds of job, one at a time:
//
//	apply  plans the next epoch, and gives a [Result] (apply.go)
//	try    says what the vote after an epoch would be, and changes nothing
//	flush  writes the changes to the signer's state
//	read   runs a [Job] on a [View] (read.go)
//
// The runner can lend the plan out for one epoch, so that another goroutine applies and flushes that (loan.go).
// Until the loan ends, all that the runner shows stays as it was, and reads wait.
//
// The signer's other parts have these ways to know the plan. Take the first that will do:
//
//   - [Runner.Status] has the small figures after the last epoch. To add one, add a field in status.go.
//   - [Runner.Flights] has the templates in flight, and [Runner.Line] a few figures of each treasury. The results keep
//     both up to date.
//   - [Runner.Read] reaches all else: records, events and single treasuries. To add a query, list it in view.go.
//   - [Runner.ReadNow] does the same for a caller that can do without, or ask again in a later turn.
package plan
