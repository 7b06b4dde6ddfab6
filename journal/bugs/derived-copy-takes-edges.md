# A declared copy in another unit was adjacent to the effects of its input

Found by an independent test of the method's changes, by a model. Release 0.3.0 has it too.

**Symptoms.** With b = 2.2 a declared as `derived_from=a`, and effects of a, some draws of the noise made b `adjacent` to them, and the edges of a `unresolved`.

**Cause.** Tests of a derived variable given its inputs are not used, and the check for a stand-in examined only its separated pairs. If the order made the copy the parent, nothing doubted its edges.

**Fix.** An edge of a derived variable is withdrawn if its main input shares the edge, and the input's test given the derived variable has no verdict. That costs one moment test for each shared edge.

**Test.** `test_declared_copy_in_another_unit_is_not_adjacent_to_the_effects_of_its_input` in `tests/accuracy/test_clinical_shapes.py`.
