"""Where the members of each committee are, and the file that keeps the chain of eras."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from .committee import Committee
from .receipt import Verifier
from .signer import Signer, is_url


class Seats:
    """Keeps a verifier and a list of signers in the latest era that it has proof of."""

    def __init__(
        self,
        verifier: Verifier,
        founders: Sequence[Signer],
        eras_file: Path | None = None,
        listing: Callable[[], Mapping[str, str]] = dict,
    ) -> None:
        """`listing` gives URLs by name. It is called again at each change, since a directory may
        have gained the newcomer meanwhile."""
        self._verifier, self._founders = verifier, list(founders)
        self._file, self._listing, self._listed = eras_file, listing, dict(listing())
        #: By seat. It is changed in place.
        self.signers = list(founders)
        if eras_file:
            self._enter(verifier.committee.follow_file(eras_file))

    def strangers(self) -> set[str]:
        """Returns the URLs that are listed for no member."""
        return set(filter(is_url, self._listed.values())) - {s.url for s in self.signers}

    def read_file(self) -> None:
        """Follows the file, which an operator may have brought up to date."""
        if self._file:
            with suppress(OSError, ValueError):
                self.follow(self._file.read_bytes())

    def follow(self, chain: bytes) -> None:
        """Takes a chain of eras from anyone. It raises ValueError if that is false."""
        committee = self._verifier.committee.follow(chain)
        if committee is self._verifier.committee:
            return
        if self._file:
            with suppress(OSError, ValueError):
                committee.save(self._file)
        with suppress(OSError, ValueError, LookupError):
            self._listed.update(self._listing())
        self._enter(committee)

    def _enter(self, committee: Committee) -> None:
        self._verifier.enter(committee)
        self.signers[:] = [
            Signer(self._locate(committee, seat), identity)
            for seat, identity in enumerate(committee.identities)
        ]

    def _locate(self, committee: Committee, seat: int) -> str:
        """Whoever answers at a URL must show the member's identity, except over plain http. So
        such an address is never guessed, and a card's counts only in a seat that had one."""
        link, founder = committee.link, self._founders[seat].url
        if not (link and committee.previous):
            return founder
        earlier = self._locate(committee.previous, seat)
        if link.seat != seat:
            return earlier
        if is_url(listed := self._listed.get(link.name, "")):
            return listed
        if not link.url and link.name == committee.previous.name_in(seat):
            return earlier  # the same operator, which has not moved
        plain = (founder or earlier).startswith("http:")
        if is_url(link.url) and (plain or link.url.startswith("https:")):
            return link.url
        return earlier if earlier.startswith("https:") else ""
