package config

import (
	"quorate/internal/base/tomlfile"
	"quorate/internal/chain/btc/rpc"
)

// LoadBitcoin reads the [bitcoin] table of a signer's configuration, or of a file that has nothing else.
func LoadBitcoin(path string) (rpc.Endpoint, error) {
	var raw File
	f, err := tomlfile.Read(path, version, &raw)
	if err != nil {
		return rpc.Endpoint{}, err
	}
	return checkBitcoin(f, raw.Bitcoin)
}

func checkBitcoin(f *tomlfile.File, e rpc.Endpoint) (rpc.Endpoint, error) {
	if e == (rpc.Endpoint{}) {
		return e, f.Errorf("bitcoin", "missing: a charter for Bitcoin needs this table, with the url and cookie_file of your own node")
	}
	e.CookieFile, e.PasswordFile, e.Certificate = f.Resolve(e.CookieFile), f.Resolve(e.PasswordFile), f.Resolve(e.Certificate)
	if _, err := rpc.New(e); err != nil {
		return e, f.Errorf("bitcoin", "%w", err)
	}
	return e, nil
}

// bitcoin gives the operator's node to the seats that need one.
func (l *loader) bitcoin(raw File) {
	node, err := checkBitcoin(l.f, raw.Bitcoin)
	wanted := raw.Bitcoin != rpc.Endpoint{}
	for i, seat := range l.c.Seats {
		if seat.Charter.OnBitcoin() {
			l.c.Seats[i].Bitcoin, wanted = node, true
		}
	}
	if wanted && err != nil {
		l.problems = append(l.problems, err)
	}
}
