"""A build's copy of the log's attribute records."""

from dataclasses import dataclass

from coengage.core.files import FileReference


@dataclass(frozen=True)
class AttributeRecords:
    part_count: int  # A power of two of ranges of item hashes.
    task_files: list[list[FileReference]]  # By range of slots, in log order. A file has a table for each of its parts.

    @property
    def files(self) -> list[FileReference]:
        return [file for files in self.task_files for file in files]
