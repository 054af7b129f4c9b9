"""The capacity planner behind `coengage plan`."""
