apiVersion: v2
name: status-page
description: One page, served by nginx
version: 1.0.0
