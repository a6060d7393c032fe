"""Checks an admin's signed revocation of a node. The rule is that of client/guard.go."""

import base64

SIGNATURE_END = 64
KEY_END = SIGNATURE_END + 32


def proves_revoked(value: str, certificate: str, authorities: str) -> bool:
    """`value` is the revoked serial, and in base 64 the signature, the admin's key and that key's certificate. The others are PEM."""
    # Few processes ever meet a revoked keeper, so the rest are spared the time of these imports.
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives import hashes
    from cryptography.hazmat.primitives.asymmetric import ec, ed25519

    try:
        number, text = value.split(" ")
        serial, signed = int(number), base64.b64decode(text, validate=True)
        signature, key, endorsement = signed[:SIGNATURE_END], signed[SIGNATURE_END:KEY_END], signed[KEY_END:]
        node = x509.load_pem_x509_certificate(certificate.encode())
        [cluster] = node.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATION_NAME)
        [name] = node.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        message = f'Butterfly revocation, version 1: "{cluster.value!s}" "{name.value!s}" {serial}'
        ed25519.Ed25519PublicKey.from_public_bytes(key).verify(signature, message.encode())
    except (ValueError, InvalidSignature):
        return False
    for authority in x509.load_pem_x509_certificates(authorities.encode()):
        if isinstance(public := authority.public_key(), ec.EllipticCurvePublicKey):
            try:
                public.verify(endorsement, f"Butterfly admin key, version 1: {key.hex()}".encode(), ec.ECDSA(hashes.SHA256()))
                node.verify_directly_issued_by(authority)
            except (ValueError, InvalidSignature):
                continue
            return node.serial_number <= serial
    return False
