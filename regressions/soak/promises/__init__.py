"""The promises that check.py judges, by kind. Each kind reads what the kinds before it have worked out."""
