apiVersion: v2
name: coengage
description: Candidate retrieval from a precomputed co-engagement graph
version: 0.5.1
appVersion: 0.5.1
