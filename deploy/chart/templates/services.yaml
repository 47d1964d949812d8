apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # Nodes must find one another before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: tidetable}
  ports:
    - {name: clients, port: 7400}
---
# For HTTP and Redis clients, which may use any node that serves.
apiVersion: v1
kind: Service
metadata:
  name: tidetable
spec:
  selector: {app: tidetable}
  ports:
    - {name: http, port: 7401}
    - {name: redis, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidetable
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidetable}
