"""The version switch protocol between controllers and servers."""
