package bitcoin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// MaxKeys is the most keys that a multisig script can hold.
const MaxKeys = 20

// Wallet is an m-of-n P2WSH address whose keys are sorted (BIP 67). It holds no secret, and is
// safe for concurrent use.
type Wallet struct {
	network       Network
	threshold     int
	keys          []PublicKey // by member
	order         []int       // the members, in the order of their keys in the script
	witnessScript []byte
	script        []byte
	address       string
	deriver       *Deriver  // nil if it has no further addresses
	marked        bool      // its sizes allow for a marker
	earlier       []*Wallet // its group's, by number: see wallets.go
}

// NewWallet returns the wallet that m of keys can spend from. A key's index is its member number.
func NewWallet(n Network, m int, keys []PublicKey) (*Wallet, error) {
	if _, err := ParseNetwork(string(n)); err != nil {
		return nil, err
	}
	if m < 1 || m > len(keys) || len(keys) > MaxKeys {
		return nil, fmt.Errorf("threshold: %d of %d is not possible: it takes 1 to %d keys, and at least one signature", m, len(keys), MaxKeys)
	}
	w := &Wallet{network: n, threshold: m, keys: slices.Clone(keys)}
	for i, key := range keys {
		if !key.Valid() {
			return nil, fmt.Errorf("the wallet key of member %d is not a valid public key", i)
		}
		if first := slices.Index(keys, key); first < i {
			return nil, fmt.Errorf("members %d and %d have the same wallet key", first, i)
		}
		w.order = append(w.order, i)
	}
	slices.SortFunc(w.order, func(a, b int) int { return bytes.Compare(keys[a][:], keys[b][:]) })

	w.witnessScript = multisig(m, w.sortedKeys())
	w.script = P2WSH(w.witnessScript)
	w.address = FormatAddress(n, w.script)
	return w, nil
}

func (w *Wallet) sortedKeys() (sorted []PublicKey) {
	for _, member := range w.order {
		sorted = append(sorted, w.keys[member])
	}
	return sorted
}

// P2WSH returns the output script that locks a coin with witnessScript.
func P2WSH(witnessScript []byte) []byte {
	hash := sha256.Sum256(witnessScript)
	return slices.Clip(append([]byte{op0, 32}, hash[:]...))
}

// Address returns the wallet's address.
func (w *Wallet) Address() string { return w.address }

// Script returns the output script that pays the wallet. The caller must not change it.
func (w *Wallet) Script() []byte { return w.script }

// witnessSize returns the largest size of one input's witness: the count of items, the empty item
// that CHECKMULTISIG discards, the signatures and the script.
func (w *Wallet) witnessSize() int {
	script := len(w.witnessScript)
	if w.marked {
		script = w.deriver.wallets[0].markedSize()
	}
	return 2 + w.threshold*(1+maxWitnessSignature) + CompactSize(script) + script
}

// VSize returns the largest size that such a transaction can have once it is signed, in vbytes.
func (w *Wallet) VSize(inputs int, outputs []Output) int {
	return vsize(baseSize(inputs, outputs), len(witnessMarker)+inputs*w.witnessSize())
}

// InputVSize returns what one more input adds to [Wallet.VSize], rounded up. The count of inputs
// takes two further bytes from the 253rd on.
func (w *Wallet) InputVSize() int { return vsize(inputSize, w.witnessSize()) }

// Sign returns k's signature of each input of t. Package ecdsa makes the same ones more quickly, in batches.
func (w *Wallet) Sign(k PrivateKey, t *Template) []Signature {
	hashes := w.SigHashes(make([][32]byte, 0, len(t.Inputs)), t)
	sigs := make([]Signature, len(hashes))
	for i := range hashes {
		sigs[i] = k.sign(&hashes[i])
	}
	return sigs
}

// Verify reports whether sigs holds the member's signature of each input of t.
func (w *Wallet) Verify(member int, t *Template, sigs []Signature) bool {
	if member < 0 || member >= len(w.keys) || len(sigs) != len(t.Inputs) {
		return false
	}
	hashes := w.SigHashes(nil, t)
	for i := range hashes {
		if !w.At(t.Inputs[i].Wallet()).keys[member].Verify(&hashes[i], &sigs[i]) {
			return false
		}
	}
	return true
}

// Assemble returns the signed transaction in wire format. byMember is indexed by member, and
// exactly m of its entries must be set, each to one signature for each input. It does not check them.
func (w *Wallet) Assemble(t *Template, byMember [][]Signature) []byte {
	return w.assemble(t, byMember, w.inputScripts(t))
}

// AssembleAll is [Wallet.Assemble] for each template. It derives all their addresses at once, which is far quicker.
func (w *Wallet) AssembleAll(templates []*Template, byMember func(template int) [][]Signature) [][]byte {
	txs, scripts, first := make([][]byte, len(templates)), w.inputScripts(templates...), 0
	for i, t := range templates {
		txs[i] = w.assemble(t, byMember(i), func(input int) []byte { return scripts(first + input) })
		first += len(t.Inputs)
	}
	return txs
}

func (w *Wallet) assemble(t *Template, byMember [][]Signature, script func(input int) []byte) []byte {
	const markerRoom = 1 + len(PublicKey{}) + 3 // with longer counts, since w's sizes may not allow for one
	signed, sortedFor := make([][]Signature, 0, MaxKeys), (*Wallet)(nil)
	tx := make([]byte, 0, baseSize(len(t.Inputs), t.Outputs)+len(witnessMarker)+len(t.Inputs)*(w.witnessSize()+markerRoom))
	b := t.body()
	tx = b.appendLists(append(le.AppendUint32(tx, b.Version), witnessMarker...))
	for i := range t.Inputs {
		if from := w.At(t.Inputs[i].Wallet()); from != sortedFor {
			signed, sortedFor = from.appendInOrder(signed[:0], byMember), from
		}
		tx = append(tx, byte(w.threshold+2), 0)
		for _, sigs := range signed {
			tx = sigs[i].appendWitness(tx)
		}
		tx = appendPrefixed(tx, script(i))
	}
	return le.AppendUint32(tx, b.LockTime)
}

// appendInOrder appends the signers' signatures in the order of their keys in w's script.
func (w *Wallet) appendInOrder(signed, byMember [][]Signature) [][]Signature {
	for _, member := range w.order {
		if member < len(byMember) && byMember[member] != nil {
			signed = append(signed, byMember[member])
		}
	}
	if len(signed) != w.threshold {
		panic(fmt.Sprintf("bitcoin: assembling with %d signers, not %d", len(signed), w.threshold))
	}
	return signed
}

// appendScriptNumber appends the shortest push of n, which is 1 to MaxKeys.
func appendScriptNumber(dst []byte, n int) []byte {
	if n <= 16 {
		return append(dst, op1+byte(n)-1)
	}
	return append(dst, 1, byte(n))
}

// cutScriptNumber undoes appendScriptNumber. It returns 0 for anything else.
func cutScriptNumber(s []byte) (n int, rest []byte) {
	switch {
	case len(s) >= 1 && s[0] >= op1 && s[0] <= op16:
		return int(s[0]-op1) + 1, s[1:]
	case len(s) >= 2 && s[0] == 1 && s[1] > 16 && s[1] <= MaxKeys:
		return int(s[1]), s[2:]
	}
	return 0, nil
}

// ParseMultisig returns the threshold and the keys, in script order, of a witness script. It
// reports false for any script but a plain multisig of valid compressed keys.
func ParseMultisig(witnessScript []byte) (m int, keys []PublicKey, ok bool) {
	const size = len(PublicKey{})
	m, s := cutScriptNumber(witnessScript)
	for len(s) > size && int(s[0]) == size && len(keys) < MaxKeys {
		key := PublicKey(s[1:][:size])
		if !key.Valid() {
			return 0, nil, false
		}
		keys, s = append(keys, key), s[1+size:]
	}
	n, s := cutScriptNumber(s)
	return m, keys, m >= 1 && m <= n && n == len(keys) && len(s) == 1 && s[0] == opCheckMultisig
}
