package main

import (
	"testing"
	"time"
)

func TestPlantedHealthIsCaught(t *testing.T) {
	says := func(at time.Duration, signer int, h health) *entry {
		return &entry{Kind: kindHealth, Signer: signer, Call: at, Return: at + ms, Health: &h}
	}
	tell := func() story {
		s := trueStory()
		s["front"] = says(time.Second, 0, health{Ready: true, Epoch: 150})
		s["just behind"] = says(1050*ms, 1, health{Ready: true, Epoch: 10})
		s["knows it is behind"] = says(2*time.Second, 1, health{Epoch: 10})
		s["window"] = &entry{Kind: kindNoQuorum, Call: 3 * time.Second, Return: 4 * time.Second}
		s["just in time"] = says(2950*ms, 0, health{Ready: true, Epoch: 150})
		s["well"] = &entry{Kind: kindWell, Call: 5 * time.Second, Return: 6 * time.Second}
		return s
	}
	testPlants(t, tell, map[string]plant{
		"ready far behind":      {falseReady, func(s story) { s["knows it is behind"].Health.Ready = true }},
		"ready with no quorum":  {falseReady, func(s story) { s["window"].Call -= 100 * ms }},
		"alarm outlasts fault":  {falseAlarm, func(s story) { s["well"].Return += ms }},
		"idler is not named":    {unblamed, func(s story) { s["blame"] = &entry{Kind: kindBlame, Return: 2 * time.Second} }},
		"signing alarm":         {wrongSigning, func(s story) { s["front"].Health.SigningAlarm = "a bad sample" }},
		"vector signing unused": {wrongSigning, func(s story) { s["a header"].Header.VectorSigners = 1 }},
		"after an upgrade": {falseReady, func(s story) {
			s["a header"].Header.Upgrades, s["b upgraded"] = true, &entry{Kind: kindUpgraded, Call: time.Second}
			s["knows it is behind"].Health.Ready = true
		}},
	})
}
