"""The few facts about widecore's binary formats that tests need to imitate another version."""


def compute_crc32c(data: bytes) -> bytes:
    """Returns the checksum in its stored form."""
    checksum = 0xFFFF_FFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F6_3B78 if checksum & 1 else 0)
    return (checksum ^ 0xFFFF_FFFF).to_bytes(4, "little")


def replace_checksummed_bytes(record: bytes, offset: int, replacement: bytes) -> bytes:
    """`record` ends with the CRC32C of the bytes before it, and so does the result."""
    assert compute_crc32c(record[:-4]) == record[-4:]
    content = record[:offset] + replacement + record[offset + len(replacement) : -4]
    return content + compute_crc32c(content)
