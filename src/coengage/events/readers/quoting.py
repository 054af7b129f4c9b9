"""Conversion of other quoting dialects to RFC 4180. Arrow's parser accepts any quotes, and would merge rows."""

import re

import pyarrow as pa
import pyarrow.compute as pc

MALFORMED_CELL = "\0malformed"  # Replaces a cell whose opening quote is not closed at the cell's end.
_CONTROL_CHARACTERS = dict(zip("0bfnrtv", "\0\b\f\n\r\t\v", strict=True))
_QUOTED_TEXTS = {"double": r'[^"]*(?:""[^"]*)*', "backslash": r'[^"\\]*(?:\\.[^"\\]*)*'}


def encode_text(text: str) -> bytes:
    return text.encode(errors="surrogateescape")


class Dialect:
    """`is_final` says whether a block ends the file. Another block may end inside a quoted cell."""

    def __init__(self, delimiter: str, quoting: str) -> None:
        self.quoting = quoting
        self._separator = f"\\x{ord(delimiter):02x}"
        self._quoted_text = _QUOTED_TEXTS.get(quoting)
        self._padding = "" if delimiter == " " else " *"
        character = rf"[^{self._separator}\r\n]"
        self._cell = rf"(?:\\.|{character})+" if quoting == "escaped" else f"{character}+"
        if self._quoted_text:
            self._cell = rf'{self._padding}"(?>({self._quoted_text}))"{self._padding}(?!{character})|{self._cell}'

    def is_well_formed(self, data: bytes, *, is_final: bool) -> bool:
        """Check that each quote opens or closes a cell, or is escaped. Arrow's RE2 does so without the GIL."""
        cell = rf'(?:"{self._quoted_text}"|[^"{self._separator}\r\n]*)'
        last_cell = cell if is_final else f'(?:{cell}|"{self._quoted_text})'
        pattern = rf"(?s)^(?:{cell}[{self._separator}\r\n])*{last_cell}$"
        return pc.match_substring_regex(pa.scalar(data), pattern).as_py()

    def split_records(self, block: str, *, is_final: bool = True) -> list[re.Match[str]]:
        cell = (
            self._cell
            if is_final or not self._quoted_text
            else rf'{self._padding}"(?>{self._quoted_text})\Z|{self._cell}'
        )
        # The first alternative is a fast path for lines without quotes and backslashes.
        return list(re.finditer(rf'(?s)(?!\Z)(?:[^"\\\r\n]*+|(?>{cell}|{self._separator})*)(?:\r\n?|\n|\Z)', block))

    def is_cell_quoted(self, record: str, column_index: int) -> bool:
        pattern = rf'(?s)(?:(?>{self._cell})?+{self._separator}){{{column_index}}}{self._padding}"'
        return bool(self._quoted_text and re.match(pattern, record))

    def convert_block(self, block: str, *, is_final: bool) -> tuple[bytes, int]:
        """Return complete records in RFC 4180, and their length in `block`. The rest belongs to the next block."""
        data, special_characters = encode_text(block), '"\\' if self.quoting == "escaped" else '"'
        is_plain = not any(character in block for character in special_characters)
        if is_plain or (self.quoting == "double" and self.is_well_formed(data, is_final=True)):
            return data, len(block)
        records = self.split_records(block, is_final=is_final)
        end = len(block) if is_final else records.pop().start()
        cell = re.compile(self._cell, re.DOTALL)
        texts = (record[0] for record in records)
        converted = (cell.sub(self._convert_cell, text) if '"' in text or "\\" in text else text for text in texts)
        return encode_text("".join(converted)), end

    def _convert_cell(self, cell: re.Match[str]) -> str:
        text, is_quoted = cell[0], bool(cell.lastindex)
        if is_quoted:
            text = cell[1].replace('""', '"') if self.quoting == "double" else re.sub(r'\\(["\\])', r"\1", cell[1])
        elif self.quoting == "escaped" and "\\" in text and text != r"\N":
            text = re.sub(r"(?s)\\(.)", lambda escape: _CONTROL_CHARACTERS.get(escape[1], escape[1]), text)
        elif not text.lstrip(" ").startswith('"'):
            return text
        elif self._quoted_text:
            return MALFORMED_CELL
        return '"' + text.replace('"', '""') + '"'
