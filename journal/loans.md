# Loans

## What it gained
