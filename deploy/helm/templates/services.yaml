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
{{- range $suffix := list "" "-all" }}
---
# RELEASE has the ready servers. RELEASE-all has every server, so writes and the status work while reads are refused.
apiVersion: v1
kind: Service
metadata:
  name: {{ print $.Release.Name $suffix | quote }}
spec:
  type: {{ $.Values.serviceType }}
  publishNotReadyAddresses: {{ ne $suffix "" }}
  ports: [{ name: api, port: 8400 }]
  selector:
    app.kubernetes.io/name: coengage
    app.kubernetes.io/instance: {{ $.Release.Name | quote }}
    app.kubernetes.io/component: server
{{- end }}
