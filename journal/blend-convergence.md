# One refit lost up to two thirds of the local gain

**Found by** an independent tester of the core, with a recorded history.

**Symptom.** On a stationary labelled feed of over a million rows, the local gain share fell from 0.92 to 0.31 until a later refit.

**Cause.** The blend's Newton step was clipped at a coefficient's bound. The correction and training alone are nearly collinear, so the
other one kept its compensating step, and the loop did not converge.

**Fix.** Each step is the exact optimum of the quadratic model within the bounds. SciPy has a solver for that, but a learner does not import it.

**Test.** `tests/local_model/test_blend.py` compares the loss with SciPy's optimum on 40 random problems.

In one rerun of the tester's script, the largest fall over 10 million rows was 0.16.
