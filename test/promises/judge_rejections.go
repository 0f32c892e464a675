package main

// A rejection is an approver's no, as results have it.
type rejection struct {
	By     string `json:"by"`
	Reason string `json:"reason"`
}

// reasonFor returns what approvers say of an id. It has characters that JSON, pages and spreadsheets treat specially.
func reasonFor(id string) string { return `="é" <` + id + `>\` }

// observeRejections checks that the results for a refused request all name the same approver, or none.
func (j *judge) observeRejections(c *claim, res result, heard sighting) {
	var by string
	if len(res.Rejections) > 0 {
		by = res.Rejections[0].By
		if len(res.Rejections) > 1 || res.Rejections[0].Reason != reasonFor(res.ID) || !res.cancelled() {
			j.violate(wrongAnswer, "%v has the rejections of %+v at %v", c.key, res, heard)
		}
	}
	if res.Status != refused.String() {
		return
	}
	if c.toldRefused && by != c.rejectedBy {
		j.violate(wrongAnswer, "%v was rejected by %q, and is by %q at %v", c.key, c.rejectedBy, by, heard)
	}
	c.toldRefused, c.rejectedBy = true, by
}
