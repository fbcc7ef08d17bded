apiVersion: v2
name: spur
description: Regex code search, in three zones
type: application
version: 0.8.0
appVersion: 0.8.0
