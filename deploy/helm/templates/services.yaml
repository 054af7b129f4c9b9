# Gives each node the name POD.RELEASE-nodes, which it needs before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: coengage
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  type: {{ .Values.serviceType }}
  ports: [{ name: api, port: 8400 }]
  selector:
    app.kubernetes.io/name: coengage
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
    app.kubernetes.io/component: server
