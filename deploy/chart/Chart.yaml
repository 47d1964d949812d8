apiVersion: v2
name: tidetable
description: A Tidetable cluster. Install one in each namespace.
type: application
version: 0.10.0
# A StatefulSet's first ordinal is stable from this release on.
kubeVersion: ">=1.31.0-0"
