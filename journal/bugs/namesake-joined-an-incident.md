# A customer joined the incident of whoever had its name

An independent model-run test of the fixes to tokens saw this after an upgrade. It also saw `token list` show the former customer's dead token as valid.

Open incidents are kept by name. The ledger now hears from which second a name is a new customer's, and no attack joins the earlier incident from then on. The list of tokens shows each as it is in effect.

The test is `a_customer_who_gets_anothers_name_does_not_get_its_incident`.
