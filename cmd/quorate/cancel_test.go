package main

import (
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter"
)

func TestACancelFailsIfARequestThatItShowedWasPaid(t *testing.T) {
	var shown [2]client.Result
	shown[0].Requester, shown[0].ID = "desk", "loot"
	shown[1].Requester, shown[1].ID = "shop", "loot"
	before := client.Preview{Largest: shown[:]}
	before.Touches.Requests = 2
	for _, paidFor := range []string{"", "desk", "shop"} {
		err := checkCancelled(charter.Change{Action: charter.Cancel}, before, client.Preview{Cancelled: 2}, func(c charter.Change) (p client.Preview, _ error) {
			for _, id := range c.Cancels.IDs {
				r := client.Result{ID: id, Status: client.Refused}
				if c.Cancels.Requester == paidFor {
					r.Status = client.Confirmed
				}
				p.Missed = append(p.Missed, r)
			}
			return p, nil
		})
		if (err == nil) != (paidFor == "") {
			t.Errorf("paid for %q: %v", paidFor, err)
		}
	}
}

func TestACancelFailsIfARequestThatItOnlyCountedWasPaid(t *testing.T) {
	before := client.Preview{Cancelled: 7}
	before.Touches.Requests = 25
	for total, whole := range map[uint64]bool{7: false, 25: false, 31: false, 32: true} {
		err := checkCancelled(charter.Change{Action: charter.Cancel}, before, client.Preview{Cancelled: total}, nil)
		if (err == nil) != whole {
			t.Errorf("with %d cancelled in all: %v", total, err)
		}
	}
}
