// Package plan is the border around a running signer's [treasury.Treasury]: values go in, and values come out.
//
// Even a read changes the plan's caches, so whoever holds the plan must run in step with every epoch. Only a [Runner]
// holds it, and takes four kinds of job, one at a time:
//
//	apply  plans the next epoch, and gives a [Result] (apply.go)
//	try    says what the vote after an epoch would be, and changes nothing
//	flush  writes the changes to the signer's state
//	read   runs a [Job] on a [View], at once or later (read.go)
//
// The signer's other parts have three ways to know the plan. Take the first that will do:
//
//   - [Runner.Status] has the small figures after the last epoch. To add one, add a field in status.go.
//   - [Runner.Flights] has the templates in flight, in a table that the results keep up to date.
//   - [Runner.Read] reaches all else: records, events and single treasuries. To add a query, list it in view.go.
//
// A real signer runs every job in place, on its loop. The simulation also runs reads late and in any order, so a caller
// may rely only on what [Runner.Read] promises. A few queries have yet to cross this border: see [Direct].
package plan
