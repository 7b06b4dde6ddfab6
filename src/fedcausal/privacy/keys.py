"""Everything that a site derives from its secret. The same secret always gives the same released bytes."""

import hmac
from collections.abc import Sequence

from msgspec import UNSET, UnsetType

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import Extraction
from fedcausal.protocol.roster import MIN_ANSWER_CODE_VERSION, Cohort, NoisePlan
from fedcausal.protocol.study_names import DEFAULT_STUDY

SECRET_BYTE_COUNT = 32


class SiteKeys:
    def __init__(self, secret: bytes, study_name: str = DEFAULT_STUDY) -> None:
        if len(secret) != SECRET_BYTE_COUNT:
            raise InputError(f"a site secret has {SECRET_BYTE_COUNT} bytes, not {len(secret)}")
        self._secret = secret
        self.signing_key = self._derive_key("signing")
        # For the hashes of patient identifiers, which never leave the site.
        self.identifier_key = self._derive_key("identifier")
        # Encrypts the copies of the site's history that leave its directory. Each study has its own key, so
        # that the coordinator cannot pass off one study's approval as another's.
        purpose = "history" if study_name == DEFAULT_STUDY else f"history of {study_name}"
        self.history_key = self._derive_key(purpose) + self._derive_key(purpose, 1)
        # Equal exactly for those secrets and releases that give a cohort the same id.
        self.answer_scope = self._derive_key("scope", MIN_ANSWER_CODE_VERSION)[:8].hex()

    def describe_cohort(
        self,
        content_digest: str,
        dictionary: Dictionary,
        variable_names: Sequence[str],
        noise_plan: NoisePlan,
        extraction: Extraction | UnsetType = UNSET,
    ) -> Cohort:
        """The id covers every input of an answer but the query, so an id and a query name one answer.

        If two answer versions compute it differently, the ledger's commitment admits only the first.
        """
        definitions = dictionary.select_definitions(variable_names)
        context = (
            content_digest,
            definitions,
            noise_plan,
            MIN_ANSWER_CODE_VERSION,
            *filter(None, [extraction]),
        )
        key = self._derive_key("cohort", *context)
        return Cohort(key[:16].hex(), definitions.names, noise_plan, extraction=extraction)

    def derive_noise_key(self, cohort_id: str, query_id: str) -> bytes:
        return self._derive_key("noise", cohort_id, query_id)

    def derive_salt(self, cohort_id: str, query_id: str) -> bytes:
        return self._derive_key("salt", cohort_id, query_id)

    def _derive_key(self, purpose: str, *context: object) -> bytes:
        return hmac.digest(self._secret, encode_canonical([purpose, *context]), "sha256")
