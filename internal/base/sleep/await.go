package sleep

import "context"

// Await returns the result of a call that takes no context, or the context's cause if that ends first. The call then
// goes on alone, so it must share nothing that the caller goes on to use.
func Await[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var result, none T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
